# Rejoin within the configured budget

## Problem

Every server had 0.5% of its bandwidth for rejoin, whatever the budget, and placement raised a smaller
budget to the sum of these shares. A budget of 24 MiB/s on six servers of 10 Gbit/s became 37 MiB/s, all
of it reserved, and nothing was copied. P4 speaks of the configured budget.

## Options

| Option | Why not |
|---|---|
| Refuse a budget below the shares | An operator lowers the budget exactly when the network suffers. 600 servers could not go below 3.9 GB/s |
| Rejoin only by grants | Rejoin would stop with placement, and it must survive the loss of the whole control plane |
| Scale the fixed share with the budget, and nothing else | At 24 MiB/s a server has 105 kB/s, so the 32 MiB that a writer may have in flight take five minutes |
| **A scaled standing rate, plus grants on demand** | Chosen |

The figures above are computed, not measured. Under the default budget the standing rate is the whole
share and no rejoin grant is ever issued, so the common case is unchanged.

## Details that matter

- Rejoin grants go through the ledger of the copies, because a lowered rate must stay held until its node confirms.
- A node reports the standing rate in force, and placement counts the higher of that and the new one. A
  released server reports none, and so counts with its whole share.
- A silent node counts with the new rate. Counting its old one would be safe against a node that is cut off
  only from placement, but a new leader would have to assume the whole share for every dead server, and a
  small budget would again copy nothing. So a lower budget reaches such a node when it reconnects.
- The node stores the rate. Otherwise a restart while placement is down would restore the whole share.
- Rejoins get at most three quarters of the budget. One that can never finish, as on a link that drops large
  packets, would otherwise starve the copy that ends its stall.
- With a copy limit, the standing rates take what copies cannot use anyway. The link-flap scenarios used to
  get that effect from a budget just above the shares, and now set a limit.

## Reservations

Placement replaced a volume's reservation with the next resize's, although no report had included the first.
They now add up. That cannot be enough, since they are soft state of one leader and expire after 5 s. Storing
them in etcd would add a write to each create. The controller already has every committed size, so it makes
the final check, in the whole extents that a store allocates.

## Details and rare cases

- **Standing rates.** Under the default budget a server's standing rate is
  0.5% of its bandwidth. Under a smaller one, the standing rates take 2.6% of the budget, or whatever a copy limit leaves, and a server that needs more asks for a grant. Those grants take up to three quarters of the budget.
  A budget below about 75 KiB/s for each shard leaves no standing rate, and rejoin then waits while placement is down.
