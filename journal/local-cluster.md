# Local clusters

`dev up` carries every test, scenario and benchmark. It has to start several clusters at once without
root, and 1,000 servers with links that a test can cut.

## Addresses on loopback

| Option | Verdict |
|---|---|
| Port 0 in every daemon | Peers' addresses must be in the files before anything starts, and must survive a restart |
| Probe for free ports on 127.0.0.1 | Two clusters can choose the same ports, and a stopped cluster's ports look free |
| A registry of port ranges | Shared state between users, which outlives deleted clusters |
| **A random address in 127.0.0.0/8** | Chosen. 16 million addresses, nothing shared. Ports start at 10000, below the ephemeral range |

Connections to any loopback address come from 127.0.0.1, and etcd compares a peer's source address
with its certificate. The certificates therefore name both.

## Namespaces: a router instead of bridges

The first design had one bridge per zone. It was not built, for two reasons. A bridge holds 1,024
ports. And the kernel's limit on learned neighbours, 1,024 by default, is shared by all namespaces:
raising it changes the host, and static entries for a full mesh would number a million.

Instead each process has a point-to-point veth link to one router namespace. That needs two permanent
neighbour entries per process, has no broadcast domain, and puts every packet through one nftables
`forward` hook. Control-plane processes have namespaces too, so their links can be cut as well.

Measured once each on 32 cores that other work also used (load average up to 57):

| Cluster | `dev up` | `dev down` |
|---|---|---|
| 3 zones of 4 servers, loopback | 1.9 s | 0.1 s |
| 1,000 + 3 + 3 servers, namespaces | 9.9 s | 1.7 s |

## Restarting a process

A pid file holds the pid, the start time and the boot id, and signals go through a pidfd, so a reused
pid is never signalled. A process with SIGKILL pending counts as stopped: otherwise `kill -9` followed
at once by `dev start` would find it running and do nothing.

etcd cannot simply restart on an empty or old directory: the member has forgotten its votes. Each
launch writes a random marker inside and outside the directory, and a mismatch makes `dev start`
replace the member. A copy made during the member's last run has the right marker. That case is caught
only if the leader finds the member's log too short, which makes etcd exit.

## What failed

The first complete start crashed the API with a double free. The API and the CLI's client each had a
`bulkhead::ApiCall`, and the linker gave both the same inline destructor. No component's own tests link
both. `make lint` now refuses two types with one qualified name.
