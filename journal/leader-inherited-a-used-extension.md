# A new leader was charged for its predecessor's delays

**Found by** a reading of the code. A unit test then showed it. No cluster has.

**How it showed.** A leader lagged, and another process took over and lagged too. A standby that had watched both replaced the second before its [extension](lagging-leader-lost-its-term.md) was used up.

**Cause.** The standby's sum of delays started again only after 10 s without one, and not with a new term.

**Fix.** It also starts again when the leader key names another term.

**Cost.** A second leader that hardly runs is replaced after up to 8 s, like the first.

**Test.** `LaggingLeaderTest.SuccessorGetsAnExtensionOfItsOwn`.
