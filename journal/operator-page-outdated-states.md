# The operator page showed outdated states as current

**Found by** a tester who used the page in Chromium. A volume's and a server's badge stayed green when the zone stopped answering,
and after a delete. A blocked drain looked like any other, an empty server was told that its volumes rejoin, `a/NAME` found
nothing, and a search for a space failed.

**Cause.** The badges and two tables of servers were drawn from the last reply, outside the part that is marked as outdated.
The remedies ignored the recovery queue and the replica count.

**Fix.** A badge is `unknown` or `not found` while its call fails, and the tables are marked like other outdated data. A draining
server names the reasons for which the zone's copies are blocked. The queue does not say which server a copy replaces, so the
text says that the drain may not finish. The search takes a zone's prefix, and an empty one shows the region.

**Cost.** None.

**Tests.** `test_open_view_calls_nothing_healthy_that_it_cannot_see`, `test_page_names_a_blocked_drain_and_an_empty_server`.
