# Wrong answers of the controller

Each was in version 0.4.0, and was shown on running processes or by a unit test.

## A fenced host was listed as attached after `rebuild accept`

`test_fence_outlives_etcd_and_an_old_disk_of_the_only_member_that_stored_it` failed in 7 of 240 runs, and in 2 of 66 when it was traced.

**Wrong guess.** The server with the hint reports late, and a later rebuild brings the detach back, so the host could write meanwhile. Reading ruled that out: a
server that misses a rebuild's reports keeps the accept from succeeding.

**Cause.** Both failures showed a healthy volume with `pending_operations: [detach]`, no agent id, and the epoch of the last rebuild. A hint stores the config while its fence is
pending, so the rebuilt record has the operation again, and `attached_host` names the host of a pending fence. The record's attachment had ended, and the
restarted members serve nothing before they have that record, so the host could not write. The accept returned as soon as the next term had loaded, a few milliseconds before that term's
first confirmation of the fence.

**Options.** Dropping the operation in the rebuild is wrong, because the same record results from a fence that never completed, whose members may still serve the host. Hiding
the host in the view is wrong for the same reason. The accept now waits for the fences that are pending when it arrives, unless they are blocked. The test is unchanged;
`HintTest.AcceptedRebuildDoesNotNameAFencedHost` makes the window certain with slow flushes.

## A loss of etcd undid a protection or a rename

A list named the calls that wait for two servers. It now names the two that need not, because they wait for a fence, so a new kind of change is durable by default.
**Cost:** a rename or a change of limits takes a flush on the members, and is `pending` while both are cut off.

## A promotion dropped a recorded revert

The promotion removed the operation on the theory that its members were gone. The next pair can complete it just as well, and deleting the snapshot still cancels a revert that the new pair refuses.

## A repeated `discard-copy` deleted a later copy

The numbers were required only when the command could see an ambiguity, and a repetition sees none. Remembering earlier discards would not cover a first
copy that was released by itself. The command, the API and the controller now always require them. This breaks scripts that omit them, which the changelog says.

## A record silently omitted labels and the snapshot summary

A replica's record had 7,000 bytes, of which the worst case of members, hosts and operations takes 4,780. The rest did not hold the documented 16 labels (3,200 bytes).

| Option | Result |
|---|---|
| Refuse what exceeds 7,000 bytes | Refuses documented labels on every volume |
| 12,000 bytes, and 22 KiB for each replica in the manifest | Holds everything. Log replay checks the manifest's account, so an old disk that is full of snapshots might not open |
| Fewer uncommitted writes for each replica | Changes the window that a peer of 0.4.0 relies on |
| **8,900 bytes, and refuse the rest** | The account already had that room below 8 TiB, where an uncommitted write takes 8 bytes and not 10 |

The controller counts only what the tenant chooses, so no failover, attach or fence is ever refused. A record still omits those parts if its replica has not got its size, which
makes it unusable anyway, or if an earlier release admitted the config.

## A pending snapshot was dated 1970, and a clone escaped its ceiling

A snapshot that a rebuild recovers without its label had the same date. Any snapshot without a time is now listed with the present one, which errs towards keeping it.

A clone inherits a ceiling only if it is below the quota's. Inheriting all of them would let a tenant multiply a ceiling that an operator had raised for one volume. A restore inherits nothing:
a tenant can edit a backup, and could as well copy the data into a blank volume, so only the quota can bound it.

## A create succeeded before either member had a replica

The simulator found this with shared pools. Both members had acknowledged the config while they waited for space, and two hints made the create durable. A rebuild then took the volume for deleted,
because neither member had it. The create now needs a member that has stored it.
