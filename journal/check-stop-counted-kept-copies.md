# check-stop took a server that keeps a copy for a target

**Found by** a tester of the documented limits.

**How it showed.** `server check-stop` forecast a stall of 1 s, and writes then waited until an operator acted. `volume explain` called that
wait `retry_delay`, which is documented to end by itself.

**Cause.** Placement did not know of former members. It learned of one only when a copy was refused, and took that for a passing failure.

**Fix.** The inventory lists them, with what they hold. The forecast and the planner use one function for a node's room, which knows
whether a copy [continues the former member or needs space beside it](former-member-blocks-remirror.md). The wait that remains has the reason
`kept_copy`, and raises `BulkheadRecoveryBlocked`.

**Cost.** One entry in the inventory for each former member.

**Test.** `test_kept_copy_without_space_beside_it_is_forecast_and_explained`.
