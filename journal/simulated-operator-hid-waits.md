# The simulator's operator and its frozen clock hid failures

**Found by** a review of the project's checks.

**How it showed.** No seed failed on [a former member as the only target](former-member-blocks-remirror.md), which a plain power loss showed on real servers.

**Cause.** The operator added servers when a kept copy or a stale member was in the way, and discarded kept copies. It had also stopped promoting. A frozen
clock on any host suspended `two_primaries` and both budget checks for the whole zone, until 6 s after it ended.

**Fix.** The operator does neither any more. The rule by which it had discarded a copy now only says which copies may remain. It still adds servers in the two scales
whose volumes can outgrow the zone, where the guarantees let writes wait.

The fault `promotion` promotes a restarted member whose peer is late. That member has every acknowledged write, so all checks stay on. It found
[one bug](promotion-left-a-pending-snapshot.md). The promotion of an outdated copy loses writes by design, and is left to the unit and integration tests.

A frozen clock suspends nothing. The budget leaves out the frozen server for one term of a grant, and `two_primaries` ignores its lease from before the freeze.
A frozen controller or placement service gets no exception.

**Cost.** None in the product.

**Test.** The simulator's seeds.
