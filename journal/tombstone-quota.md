# Bounding tombstones

## Problem

A tenant with a quota of 200 volumes left 664,000 tombstones in 8 minutes. A tombstone also waited for
every server of the zone, and a large zone always has one that is away.

## Options

| Option | Outcome |
|---|---|
| Drop a tenant's oldest tombstones early | Rejected: a late duplicate of a delete by name would then delete the next volume of that name |
| Limit the rate of deletes | Rejected: a tenant must always be able to free space |
| Count the last hour's tombstones against the tenant, and refuse creates | Chosen |

The quota alone bounds only the rate, so an expired tombstone now waits only for the servers that can hold
the volume. For a volume that has never moved, these are its two members. Placement gives a server that is
away no new volumes, and tenants cannot move theirs, so a loop cannot add to the tombstones that wait.

## Details and rare cases

- **The lifetime of a tombstone.** A deleted volume's record stays for an hour, counted from the deletion or the last change of leader, so
  that a repeated call finds it. It then stays until both members have been in contact, or every server in
  service if the volume has ever moved or been rebuilt.
