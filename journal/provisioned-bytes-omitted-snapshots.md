# `server list` omitted what snapshots pin

**Found by** a tester of the core. A server that held 128 MiB showed 64 MiB, against the manual, so a full server looked like a possible target.

**Cause.** The controller took the figure from the volumes' records alone.

**Fix.** For a server that is up it adds the reported bytes that no record shows, as the selection of purges does.

**Cost.** That part is up to 0.5 s old.

**Test.** `test_server_list_includes_what_snapshots_pin` in `test_purges.py`.
