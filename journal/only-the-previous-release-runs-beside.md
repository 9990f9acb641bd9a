# Only the previous release runs beside this one

**Problem.** About 75 branches let servers, controllers and agents run beside 0.2.0 and 0.3.0. Each kept a weaker guarantee alive, and
they caused about a quarter of the README's known issues, including wrong results. Most unit tests of the server also ran at feature level 1, which no new zone has.

**Options.**

| Option | Result |
|---|---|
| Keep every release | Each new message needs a fallback for three peers, and the wrong results stay |
| Let a new controller raise an old level by itself | An operator who restarts one controller would lock out every old server of a serving zone |
| Refuse below level 3, with an offline migration | Chosen. A zone goes through 0.4.0 under load, or stops for one etcd transaction |

The first step removed 330 lines of `src` and added 185 for the refusals; the migration itself took 200 more. So the gain is in the
guarantees and in the tests, and not in size.

**Decisions.**

- `etcd migrate` writes level 4, but `etcd restore` writes only 3. A restore knows nothing of the servers, which may be halfway through an upgrade from
  0.4.0. The rebuild then raises the level to the one that they have stored.
- A forgotten server of 0.3.0 rejoins its peer without any controller. A new wire version would have refused it, but the level is known only above the
  connection. So `SyncState` states the supported level, and at level 4 a member does not pair with a peer that states none.
- An old client gets `INVALID`, which both old releases log and retry. `FENCED` would have failed the guest's requests.
- The flags that 0.4.0 reads as "old peer" are still sent.
- The client still withdraws the unannounced writes of a holder without an agent id, although the server's half of that rule is gone. A primary of 0.4.0 lets a migration's
  destination read in that case. The rule and its model can go with the support for 0.4.0.
- An API of 0.3.0 sends no field that tells it from 0.4.0, so it is not refused. One of 0.2.0 must be, because its deletes would now be purges.

**A disk of 0.2.0 from another region.** It was admitted whenever the records could be incomplete. With a real disk of 0.2.0 and
`etcd restore --without-backup`, 0.4.0 listed the other region's volume. A flag for "restored from level 1" would have kept that hole. Instead the disk needs records that name it or one of its volumes,
or `disk relabel --force`, which existed.

**What failed.** The first version let a controller campaign before it had read the level, and step down afterwards. A restarted placement service then
led an old zone for a moment, and `etcd migrate` saw its renewal and refused. No process now campaigns before it has read the level.

**What the newest level showed.** Five tests of the server failed when their default changed from level 1 or 2, because they asserted refusals that level 3 does not make. One had hidden a stall of 0.4.0:
a former member without space beside its snapshots was copied again and again, 88 MB for a volume of 4 MiB in 5 s.

**Upgrades under load.** Four runs of the independent checker upgraded a zone from 0.4.0 in a random order, with bit rot, promotions, old disks, snapshots, migrations, segments and losses of
etcd between the steps, and found no violation. Two earlier runs stopped in the harness, which had started 0.4.0 on a converted disk.

## Fixtures

The earlier archives were made once every volume was healthy. `tests/harness/state_fixture.py` now leaves a release's real processes in 12 states, and a dump
of the replica records confirmed the states that timing decides. Three first attempts produced another state without any error:

- A source seals only under a lease, so pausing the controllers early left a complete copy that was not sealed. The target is now paused until the grant has been given.
- A primary logs no write while its mirror is paused, so there was no uncommitted write and no preserved head. That state needs `trust_lease_clock`.
- Copies compress, so a low budget did not slow the compressible test pattern. A quarter of each block is now noise that repeats, which the archive stores once.

With a preserved head and a copy onto the same server, 0.4.0 fills the lost block from the unacknowledged write. That is a valid outcome of a write in flight, so the test accepts both contents on that path.
