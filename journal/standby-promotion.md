# Promoting a standby

## The problem

When both members are lost, the standby is usually the newest copy by far, and `volume promote` refused it as incomplete.

## How the controller learns of it

| Option | Why not |
|---|---|
| Every standby with a prefix is a kept copy | 140,000 entries whose sequence numbers change 50 times a second |
| Every standby without a source | 47,000 entries in the first seconds of a domain's loss, when the controller is the limit |
| The controller asks all servers when an operator asks it | A new exchange, and nothing would keep a drain from deleting the standby beforehand |
| A standby without a source, while the controller says that its volume is unavailable | Chosen. The server asks that anyway, to rank its evictions |

The price is the delay. A silent source's connection lasts 90 s, and only then does the standby ask.

## The rule

The promotion is the existing one, with its fence and its new history. The server checks the prefix again when it receives the config, because a member may have begun a pass since the
operator looked (`PROMOTE_AS_LISTED` in `stream.pml`). A standby without room for its data waits. The code for an old disk's standby would have deleted it.

## What the model found

The promoted replica continues after the prefix's highest write, so no chunk may have a higher version. A stream that began again on a standby that still had its prefix stored its first writes with
the source's last sequence number, which is only needed after a pass. That was harmless until a promotion relied on it. Such writes now keep within the prefix (`PREFIX_TAKES_PASS_VERSION`).

## What is not covered

The simulator promotes only a standby that has every write, in an idle zone at the end of about 3% of its runs, because its checks of durability have no exception for lost writes. A unit test covers a promotion that loses one.
The loss of the second member during the first one's delta leaves no prefix.
