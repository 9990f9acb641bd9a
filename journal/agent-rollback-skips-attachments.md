# An agent that went back to 0.2.0 served none of its attachments

**Found by** a tester of the clients, who followed the manual of 0.3.0: "use `systemctl stop` and `start`". The sockets did not come back.

**Cause.** Since 0.3.0 an agent writes attachment files of version 2, which 0.2.0 skips. The manual left out that the volumes must be detached first.

**Decision.** This is a limit, and the manual now gives the whole procedure. The only change that could help is to go on writing version 1, which is code for an old
program alone.

**Test.** `test_agent_rollback.py` follows the procedure, and checks that an attachment which was forgotten returns with the present release. It replaces
the expected failure that demanded a served attachment.
