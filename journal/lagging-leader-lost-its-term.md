# A leader that was short of processor time lost its term

**Found by** `controller-scale`, with [throttled controllers](backlog-taken-for-silence.md#measurements): two and five changes of leader in one link cut.

**Cause.** The standby took over after 1.6 s without a renewal, whatever the leader's load. Each takeover made every node register again, with a process that had as little time.

**Fix.** Each renewal measures the leader's lag: how late its timer fired, or how long frames and handshakes wait. From 200 ms on, it publishes four times the lag for 10 s, and the
standby and the stand-in add that to their delay, up to 6.4 s. The leader waits as much longer before it sends its nodes to the standby. Safety never depended on this delay.

| Rejected | Why |
|---|---|
| A longer fixed delay | It lengthens the stall after every crash of a controller |
| Renewals from another thread | It would need its own rule for a stuck main loop, and is no faster in a throttled process |

**A bug in the first fix.** A tester of the controller let only the leader run for 50 ms in every 6 s. It renewed its extension without end, and creates failed for a minute beside a healthy standby. The standby now adds up
the time beyond 1.6 s, and takes over at 6.4 s in all.

**Cost.** A leader that crashes within 10 s of a lag is replaced after up to 8 s. A first gap of over 1.6 s, with no lag before it, still counts as stuck. A standby of an
earlier release ignores the extension. The throttled runs were not repeated.

**Tests.** `LaggingLeaderTest`, and `LeadershipTest.LeaderThatIsShortOfProcessorTimeKeepsItsTermAndItsServers`.
