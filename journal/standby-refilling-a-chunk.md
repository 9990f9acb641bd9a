# A standby's answer was final while it refilled the chunk

**Found by** the simulator's last phase, which rots a block on both members: 3 of 19,000 seeds failed with `lost_block`.

**Cause.** In two seeds a pass had cleared the standby's chunk, and its paced pieces, read before the damage, were still arriving. The standby answered that it lacked the block, and the read failed 0.3 s after the block had arrived.
The first guess, an eviction of the standby, was wrong: a trace of the pieces showed the gap.

**Fix.** A standby does not answer for a chunk that a running copy is refilling. The requester repeats its request, and waits for a holder that the controller lists. Requiring two answers would only have narrowed the window.
Seed 3976, which the default sweep includes, fails without the fix; there is no unit test.

In the third seed the standby's server had started and not yet registered. A repair does not wait for the standby of a server that is down, so the phase now chooses only a server that has its lease.
