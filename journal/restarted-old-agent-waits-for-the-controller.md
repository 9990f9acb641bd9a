# A restarted agent of release 0.3.0 cannot write without a controller

**Found by** a tester of the clients. **It is open.**

**How it showed.** The zone had feature level 3, the controllers were down, and an agent of 0.3.0 crashed and was started again. Its writes to a healthy pair waited until a controller returned.

**Cause.** That release takes a writer number but states no lock id. To the primary, its restart looks like a second client on a cloned host, whose succession the controller must record.

**Why it stays.** Letting it pass would let a superseded client vouch for an old disk again, which loses acknowledged writes. Recording the next number in advance would make every
writer of 0.3.0 cease to be a witness, so that its volume would wait for both members after a crash. The wait ends with the agent's upgrade.

**Test.** `test_restarted_old_agent_writes_without_a_controller` in `tests/integration/known_issues/test_mixed_releases.py` is an expected failure.
