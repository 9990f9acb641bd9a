# Rebuilding records without every server

After an etcd restore, the controller waited for every known server. One dead server, the usual state
of a large zone, kept all volumes without failover until an operator forced its removal. That in turn
gave up the server's replicas.

| Option | Outcome |
|---|---|
| Serve a volume once its recorded members have reported | Unsafe. After two cutovers, from (A, B) to (A, C) to (C, D), A has no replica and B an old one. With C and D missing, B's data would be served, and C and D would later delete theirs |
| Name the missing member as the primary, so that the other serves nothing | Rejected: that commits a config, which peers would pass on over the true one |
| Merge late reports while serving | Not built: a second copy of the merge, racing with failovers |
| Serve a volume if both members hold it | Tried, and unsafe. If A seals and never hears of (A, C), C can fail over and be copied to D, while A and B still hold the old config |
| Serve a volume if both members hold it **unsealed**, or no node is missing; resume the rebuild for the rest | Chosen |

A lease is for a whole node, so `Registered` lists the volumes that it does not cover. A late server
costs the zone about 6 s without a controller (a new term, 3 s for reports, another term), and only the
waiting volumes get a new epoch.

The simulator found what the design had missed. If both members of a volume are missing, the controller
has no record of it, and answered that the attachment had ended, which is an I/O error at the guest (2
of 4,000 seeds with etcd and server losses). While a node is missing, an unknown volume is now
unavailable, not absent. Afterwards 24,000 seeds with 71,000 restores gave one failure: with three
servers, one lost, a rebuilt member is empty and has no server to be replaced by.
