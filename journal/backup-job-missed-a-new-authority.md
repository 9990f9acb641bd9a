# A backup job hung after a CA was replaced

**Found by** a tester of the operator's tools. A job that ran through the three steps of a CA's replacement stopped at its next connection, and stayed `running` for ever.

**Cause.** The worker read its TLS files once, and the API's `SIGHUP` does not reach it. The commands, `ApiClient` and `BlockingVolume` had no way to reload them either.

**Fix.** Those programs reload their TLS files before a connection if one has changed. Daemons still wait for their signal.

**Cost.** Three `stat` calls for each of their connections.

**Test.** `test_running_job_trusts_a_new_authority`.
