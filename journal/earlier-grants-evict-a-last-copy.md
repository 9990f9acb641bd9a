# Space that was granted earlier can evict a last copy (open)

**Found by** reading, during [the fix for credits](allocations-evicted-a-last-copy.md).

**How it shows.** Both members of a volume are lost. Another volume on the nearly full disk of its standby writes new chunks, and the store deletes the standby after all other copies. `volume promote` then fails.

**Cause.** An accepted write cannot wait, and its space was granted over the standby while that was still evictable. That takes one of these:

- A member below feature level 4, which reserves its whole size.
- The first credit, of at most 16 MiB, of a member that was created over the standby.
- Unwritten credits and reservations of more than 3% of the shard, in which a standby has grown.

**Why it is open.** Evicting for every grant would remove standbys for space that may never be written. A fix has to take credits back once a copy becomes the last one, and only the primary can lower a credit safely. That needs a new message.

**Tests.** `StandbyWithoutCreditsTest.LastCopyOutlastsTheWritesOfAMember` and `StandbySpaceTest.LastCopyOutlastsTheFirstCreditOfAMemberThatWasCreatedOverIt` are expected failures. The third case has no test of its own.
