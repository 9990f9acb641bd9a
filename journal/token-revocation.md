# Revoking tokens without regional state

## Problem

A token must be verified without a call to another zone, yet a revocation must reach every API
instance and survive restarts. The API has no storage, and nothing is shared between zones.

## Options

| Option | Why not |
|---|---|
| Short lifetimes only | Every client needs a refresh path, whose credential has the same problem |
| A file on each API host | Operators must distribute it, and a new instance starts without it |
| A regional etcd, or one home zone | One failure then stops revocation, or all calls, everywhere |
| The called zone's controller checks the id | Covers neither token calls nor `placement`, and zones still need to converge |
| A grow-only set in every zone, merged by the API | Chosen |

Union needs no order and no agreement, so any instance can repair any zone. The cost is one small
call per zone and instance every 500 ms; a digest keeps the list out of the reply.

## The start of an instance

Majority writes with majority reads would leave no gap. But an instance that restarted while two of
three zones were dark could then not serve the healthy one, which is the coupling that the API exists
to prevent. So a zone is served once its own list is read, and only the calls that create or end
credentials wait for a majority. `docs/concepts/security.md` states the remaining case.

A revocation names only an id, which does not reveal the token's expiry. A retention period shorter
than the longest token would bring a token back, so revocations are kept for good.

## A restore of etcd

With one zone, a restore and a restart of the API revived the tokens that were revoked after the backup.
Storing the set on the servers would have meant up to 50,000 ids in each node's metadata. Each API instance
already holds the union, so it now also keeps it in a file. The objection above does not apply, since the
file is a further copy that nobody distributes.

## Details and rare cases

A new instance lists and verifies backups after reading one zone's list. It issues and revokes tokens, and deletes backups, only after reading most zones' lists.
