# `discard-copy` and `promote` defaulted to the first segment

A check of the documents against the product found this. A server kept copies of segments 0 and 1. The operator exported segment 1 and ran `volume discard-copy` without `--segment`,
which deleted the unsaved copy of segment 0.

**Cause.** `--segment` defaulted to 0, and the check for several copies counted only those of that segment.

**Fix.** Without `--segment`, both commands refuse if the server lists a copy of a later segment, and name the choices. The dry run's advice for the export repeats the option.

**Test.** `test_one_of_several_copies_on_a_server_must_be_selected`.

**Cost.** A script that relied on the default has to pass `--segment 0` in that case.
