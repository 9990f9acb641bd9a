# A clone waited for a fetch to a server that had become full

**Found by** a reading of the code. A unit test then showed it. No cluster has.

**How it showed.** The holders of a snapshot were full, and two further servers were asked to fetch it. Their space was taken meanwhile. The create waited, and so did each repetition, until the fetch timed out after 5 minutes or more.

**Cause.** A node repeats such a fetch without reporting its lack. While a fetch runs, the planner asks for no other holder and returns no refusal, so nothing was purged either.

**Fix.** From 5 s after its start, the planner withdraws a fetch whose disk has less unreserved space than the snapshot's size. No clone would fit there. The create then gets other holders, purges, or is refused.

**Cost.** The fetched part is lost, also if the disk has space again a moment later.

**Test.** `ClonePlannerTest.FetchToAServerWhoseSpaceIsTakenIsAbandoned`.
