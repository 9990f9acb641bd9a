# Revert and delete ignored their body

**Found by** a tester of the control plane. A caller put an outdated `revision` into the body of a revert instead of its
query. It got 200, and the later writes were discarded.

**Cause.** A route refused unknown fields only if it read a body.

**Fix.** The service refuses any field in the body of a GET or DELETE. The two POST routes without fields, a snapshot's
revert and attach, check theirs. The test sends an unknown field to every operation of the OpenAPI document, so a later
route cannot omit the check.

**Cost.** A caller that sent fields to these routes now gets 400, as the manual always said.

**Test.** `test_every_documented_operation_refuses_an_unknown_field`.
