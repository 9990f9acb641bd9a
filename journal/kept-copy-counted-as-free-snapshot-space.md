# A write waited for snapshot space beside a kept copy, while other servers were empty

**Found by** a tester of the core. Two servers kept a copy of another history. Another volume on them overwrote its snapshot's data until its writes waited, and nothing moved.

**Cause.** A node reports low space only if it would be low without its former members, so that one move does not cause the next. But a kept copy can stay until an operator acts.

**Fix.** A copy with writes that the members lack never counts as space that will return. The other former members count only until writes have been refused for 10 s.

**Cost.** If a new member needs more than 10 s to fetch its snapshots while writes wait, further volumes may move.

**Test.** `test_volume_moves_off_servers_whose_space_a_kept_copy_takes`. It covers the kept copy, and not the 10 s.
