# A repeated restore joined a job whose token was revoked

**Found by** a tester of the operator's procedures, as a lead, and confirmed on a cluster. A restore was repeated with a
valid token after the first caller's was revoked. It joined the running job, and failed at its end with "token is revoked".

**Cause.** Equal calls of one tenant share a job, which uses the first caller's token to complete the restore.

**Fix.** A restore ends an equal job whose token is revoked or has expired, and resumes the work with its own token. The
idempotency key passes to the new job.

**A wrong guess.** The report named `backup create`. A create that is uploading needs its token no more, and succeeded.

**Cost.** None. A token that is revoked after the second call has joined still fails the job, and a further call resumes it.

**Test.** `test_restore_of_a_revoked_token_is_not_joined`.
