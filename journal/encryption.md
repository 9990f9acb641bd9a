# Encryption at rest

## Problem

Tenants' data lay in the clear on servers' disks, also after a purge, and in backups. A search of a stopped cluster's files for a written
string found it in the disk files and in a backup's packs; that search is now the control of `test_no_file_holds_the_plaintext_or_the_data_key`.

## Where the cipher goes

The options were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| On the servers, or dm-crypt under their disks | A server then holds the keys, a backup stays plaintext, and no tenant's key can be destroyed |
| A volume that wraps `AttachedVolume` | It needs its own read-modify-write, and with it a second copy of the ordering, the barrier for departed writers, and the saved writes of an agent's upgrade |
| **In `IoQueue`, on the payload of a request and of its reply** | Each resend encrypts again, and a request in flight has both forms in memory |

The queue keeps plaintext, so patches, merges and saved writes did not change: the hook is two lines, and a third in the snapshot reader. XTS is deterministic,
so a resent write has the same bytes, as the protocol needs. No protocol rule changed, so there is no new model.

GCM would authenticate, but needs 28 bytes a block and so a new disk format. libgcrypt's XTS did 10.4 to 11.8 GB/s on one core, and that of OpenSSL 3.0 5.0 to 5.7.
That is worth a second library, and OpenSSL then serves the tests as an independent implementation. OpenSSL 3.0 has no HPKE, so sealing uses libsodium's sealed boxes and no construction of ours.

A written block of zeros is encrypted like any other. Storing it as zeros would reveal it, and dm-crypt would read noise there.

## Who asks for the key

The API must unwrap before an attach commits, or a dead key service leaves the volume reserved for a host that cannot use it. Reading the volume before every
attach would add a call to the controller for all plaintext volumes. Instead the controller refuses an attach that does not name the volume's data key, with the reason
`KEY_REQUIRED`, and the API then fetches the key and repeats the call. The same rule refuses an API of 0.4.0, and catches a name that passed to another volume in between.
A create under a zone's default works likewise, and its repetition finds the volume without a key service.

A controller of 0.4.0 drops unknown fields, and would answer `--encrypt` with a plaintext volume. So such a create first sends a request that this controller does not know.

A clone or a restore for another tenant is refused. Keeping the source's wrapping key would let one tenant's destroyed key take another's volume,
and rewrapping would hand over the data key of the source.

## Cost

The target is at most 10% of the rate of small requests, and 20% of that of large ones. All figures are from an optimized build on a machine of 32 cores with a load average of 60 to 135, on tmpfs.
By itself, with the data in the cache, `BlockCipher` takes 0.44 to 0.47 µs of its thread for 4 KiB and 117 to 130 µs for 1 MiB, in both directions.

Five alternating runs of `bench.front_ends --encryption` had medians of the rate between 0.83 and 1.24 times the plaintext's, which is this machine's noise. So two agents, one with each kind of volume,
then ran at the same time, nine times for 3 s. The table has medians, and the ratios' ranges.

| Job through NBD | Plaintext, IOPS | Ratio of rates | Agent's µs a request, plaintext and encrypted | Ratio of those |
|---|---|---|---|---|
| 4 KiB writes, depth 1 | 1,683 | 1.10 (0.86 to 1.33) | 73 and 73 | 1.09 (0.64 to 1.23) |
| 4 KiB reads, depth 1 | 3,047 | 1.11 (0.70 to 1.28) | 47 and 51 | 1.01 (0.87 to 1.39) |
| 4 KiB writes, depth 128 | 10,453 | 0.94 (0.81 to 1.04) | 12.3 and 14.9 | 1.21 (1.04 to 1.29) |
| 4 KiB reads, depth 128 | 17,807 | 0.95 (0.64 to 1.03) | 8.9 and 10.1 | 1.13 (0.94 to 1.28) |
| 1 MiB writes, depth 16 | 192 | 1.02 (0.95 to 1.12) | 780 and 971 | 1.14 (1.03 to 1.44) |
| 1 MiB reads, depth 16 | 535 | 0.85 (0.67 to 1.09) | 529 and 678 | 1.24 (1.05 to 1.49) |

The median rates meet the target. If the agent's thread were the limit, small requests would lose 12 to 17%, which misses it, and large ones 12 to 19%.
A small request costs 1.2 to 2.6 µs more, and the cipher explains only 0.45. The guess, which was not profiled, is that the second buffer is not in the cache on so busy a machine.
The next steps are a run on an idle machine, and decrypting a reply in place when nobody else refers to its buffer.

## What failed

- The agent's public key was first a field of `GET /v1/host`. The manual of 0.4.0 tells orchestrators to send that reply as the body of the attach and the detach call, which refuse
  unknown fields, so every such detach would have failed. No test showed it. The key has its own path now.
- The largest config grew to 3,292 bytes, and a replica's record holds 3,250. Only the controller admitted tenant names of 255 bytes, and the API 63, so an encrypted volume's must have at most 63.
- Adding a key to the key file locked its directory, which `dev up` had locked already, so every `dev up` hung. Only `encryption rotate` takes that lock now.
- The agent first refused to start unless it could store its new key, so an upgrade on a host with a full disk would have stopped its plaintext volumes. Now only the call for the public key fails.
- `volume hand-back` repeats the attach call to refresh the agent, which would have tied a running guest to the key service. For an encrypted volume the agent asks the zone first.

## Verification

- dm-crypt of Linux 6.1 with cryptsetup 2.6.1, in the QEMU guest, read an exported image of four segments, with the commands of the manual. Its SHA-256 equaled that of the written data.
  This was run by hand. The tests in CI decrypt an export with OpenSSL.
- A ublk device on an encrypted volume was read, and written after a restart of its agent, by hand in the same kind of guest.
- `test_vault.py` passed against Vault 2.0.1 with `BULKHEAD_VAULT`, in a network namespace with only loopback. CI uses a mock. TLS, the manual's policy and a sealed Vault were tried by hand.
- With that Vault paused and 400 callers attaching an encrypted volume, calls on plaintext volumes had a median of 30 ms and a p99 of 66 ms, against 21 and 44 ms before
  (200 calls, each on a new connection, at a load average above 100). Half of the attaches were shed, and the others got 503 by their deadline.
- A run of the independent checker with every second volume encrypted (seed 12, 7 minutes, 137,000 requests, three losses of etcd) found no violation.
