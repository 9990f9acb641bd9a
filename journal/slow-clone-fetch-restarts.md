# A slow fetch for a clone restarts for ever

An independent tester cloned a snapshot of 64 MiB in its source's spread group, at a recovery budget of 768 KiB/s. After 1,000 s, the create was still pending, and 285 MiB had been copied instead of 128.

`ClonePlanner` withdraws a fetch after five minutes plus its size at 10 MiB/s, and the next one starts from nothing. A larger budget ends the wait.

This is open. The controller should withdraw only a fetch that does not advance, but a server reports a staged origin only once it is complete, so the fix needs a new field in its heartbeat.
Without the timeout, a stuck fetch would block the creates for good. `ClonePlannerTest.SlowFetchIsExpectedToRestart` is the expected failure, and a fix has to make its nodes report progress.
