# A migration's destination waits for a segment that a source of 0.3.0 has not used

This bug is open.

**Found by** a tester of the clients. It is a regression of the fix for [reads before abandoned writes](migration-reads-abandoned-writes.md).

**How it shows.** The servers are upgraded, and the source's agent is of release 0.3.0. The destination's read of a pair that this agent process has not used since the attach or its start gets no
reply. The wait ends when the source's guest uses that pair, that agent is upgraded, the destination writes, or the source is detached. No answer is wrong.

**Cause.** The primary holds the destination's reads while the source has no session. An agent of 0.3.0 restores only sessions that it once had.

**Why it is not fixed.** These are arguments from the code. None of the changes was built.

- The primary hears nothing from that agent, and the attachment does not state its release. The same silence may be a paused agent of this release with an abandoned write, which would change the
  block after the read. A timeout would therefore bring that wrong answer back.
- The [exemption for 0.2.0](idle-source-blocks-the-destination.md) needs a pair without a writer number that may be the source's. Agents of 0.3.0 take such numbers, and an upgraded server has restarted and
  does not know whose they are. So the exemption would miss every pair that was ever written. It also relies on withdrawing all waiting writes, which the segments of a volume cannot do one by one.
- The controller cannot refuse only these migrations. An agent is upgraded without a call to it, so a mark in the attachment would also be missing for upgraded agents.

**Remedy.** Upgrade the source's agent before or during the migration. It keeps its NBD connections. `volume explain` and the destination's log name this remedy.

**Test.** The expected failure `test_destination_reads_a_segment_that_an_old_source_has_not_used` also checks the remedy.
