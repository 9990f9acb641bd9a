# A server was listed above its capacity

**Found by** the scenarios' check of the fullest server, which saw 104 to 112% once `server list` included the bytes that no record shows.

**Cause.** The figure adds the records' sizes and the node's last report. For up to 0.5 s after a cutover, both count the new member.

**Fix.** The reported bytes fill at most what the records leave of the server's capacity. Records that exceed it still show, so the check is as strict as before.

**Cost.** None. Below its capacity, a server's figure can still be too high for that moment.

**Test.** `test_scenario_violates_no_promise`, of which six cases failed.
