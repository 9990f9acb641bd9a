# A logged credit for pinned rows

## Problem

After [credits](credits.md) covered the head's rows, a write over snapshot data still used a grant that lived in memory, ended with the pairing, and was debited by the primary's own rows. The model shows each of the three to stall a pair.
In the product, a full mirror with a retained image left its pair, and an overcommitted disk had to keep 2% for rejoins. That 2% is more than a zone has left when it is 70% written and loses a domain.

## Options

| Option | Result |
|---|---|
| One credit for both kinds of row | The model fails (`PIN_WITH_HEAD_CREDIT`): a credit for a volume's own size is always granted, so pins would take what other sizes were promised |
| A second limit in the store's reservation | The manifest's word is full. Pinned bytes also fall in the background and belong to clones and images, so no limit on them stays exact in replay |
| Keep the grant's soft counter, and only log it | Creates, moves and other shards ignore that counter |
| **A figure in the replica's record, and one sum in the store that counts like pinned bytes** | Chosen. The pool, eviction and both accounts then need no new rule |

The record holds only an upper bound, so that a refill of the usual size logs nothing. A restarted member therefore cannot say what is left. It holds the logged amount, as far as the disk has it, and gives it up at the next pairing,
when it has stored all that its peer has logged. Restored credits share one sum, because one member's overestimate could otherwise take what another needs.

The primary keeps four accounts of one type, for two members and two kinds, and `CreditManager` loops over them. Only the debit and the member's decision differ.

## What was found on the way

- **An unknown chunk is no need.** The first write after a snapshot does not know the mirror's rows. Asking for its worst case would let a trim of 256 MiB evict standbys and purge volumes for nothing, so a request with a query asks only for what the primary pins.
- **A fetch shares rows without a record in the write stream.** The mirror tells the primary after a flush, which orders the hint behind its earlier statements. Writes that are under way have no credit. While the snapshot is partial they delete it. If it has
  no differing chunk it is complete at once, and a full mirror then leaves its pair. The model's rule, a fetch only at the primary's request, would close that, and was not built.
- **Re-mirrors stopped every writer with a snapshot.** A tester lost a domain of a zone that was 88% provisioned and 25% written, and 42 of 42 overwrites waited. Only thin promotions left 5% of the provisioned space, and ordinary re-mirrors took it.
  Now every re-mirror leaves it, and an overcommitted disk ignores the provisioned account, whose promise it has broken already.

## Cost

The first pinning write after 2 s without one waits for a round trip and a flush, where it waited for a round trip. The grants' code stays, about 150 lines, until no zone upgrades from 0.4.0.

## An image for a block that is lost for good

An image waited for a repair that could never come, and pinned its replica's writes meanwhile. Dropping the inherited mark after the read's timeout would have ended that, and would have deleted last copies: a block that no checksum identifies may be intact
in the image, for an export. A checksum of format 2 or 3 cannot be told from a present one either. So each holder now says whether the checksum rules out all of its blocks under both formats, and only that evidence drops the mark.
