# A drain released the last copy of a segment

**Found by** an independent tester. With both members of a segment down, `server drain` of its standby's server said that it may be stopped, and replacing its disk would have lost the data.

**Cause.** A server reported only the standbys that can be promoted, and a drain waits only for reported copies.

**Fix.** From feature level 5 a server reports every last standby. The controller refuses to promote a segment's, and names the export. It costs nothing.

**What remains.** A drain that starts within seconds of the loss can end before the standby is reported.

**Test.** `test_last_standby_of_a_segment_keeps_its_server`.
