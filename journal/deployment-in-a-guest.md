# The deployment steps in a guest

## Problem

The systemd units and the udev rule had only been read. `tests/systemd/run` follows the manual in a minimal Debian guest.

## Attempts

| Attempt | Result |
|---|---|
| Three hosts' etcd members in one guest | No controller answered. All had the same `state_directory`, and two waited silently for the database's lock. Each now has a bind mount |
| Four emulated processors in real time, at a host load average of 60 | etcd logged several reset TLS handshakes a second, and the API had no answer from a controller in 180 s |
| One processor with `-icount`, so that the guest's clock counts instructions | The zone starts. The host's load changes only how long the run takes |

The run found a fault of the package: `systemctl reload` failed, because `/bin/kill` belongs to `procps`, which a minimal Debian
lacks. Certificates could not have been renewed without a restart.
