# Speed of encrypted connections

## Problem

Connections between machines are encrypted by default, and 1 MiB requests then ran at a third of their
plaintext rate. In a profile of such writes, OpenSSL's libcrypto had 27% of the samples of the agent and
both servers. Debian 12's OpenSSL 3.0 does AES-GCM at 3.1 to 3.7 GB/s on a processor with AVX-512 and VAES,
where a current OpenSSL and Debian's ipsec-mb 1.3 do 12.

## The cipher

| Option | Result |
|---|---|
| A newer OpenSSL | Debian 12 has none, and a private copy would miss its security updates |
| Records of our own, without OpenSSL's copies | 1.04 to 1.07 times in a prototype, and nothing on top of a fast cipher |
| Kernel TLS | The test kernel lacks it |
| **A provider that passes AES-128-GCM to ipsec-mb** | The libraries' share of the profile falls from 27% to 11%. The wire format is unchanged |

The provider is loaded only with OpenSSL 3.0 and those instructions. Elsewhere, and in a build without the
library, the property query is null and nothing else differs.

- **TLS 1.2** makes the cipher build the record's nonce and length. Writing that would be a record layer, and
  refusing AES-128 in TLS 1.2 could lock out a client of the API. Such a context is passed to OpenSSL's cipher.
- **The default library context** holds the provider, because a private one would ignore the system's
  configuration. A program that links the client library must not get our cipher by accident. OpenSSL 3.0 answers
  a fetch without a query with the first registered implementation, so its own is fetched first, and a test checks that.
- **The library's job manager** is its documented way to select code. Its initialization and self-test left 3.3 MiB
  of the library resident in each process. Calling the exported VAES functions directly leaves 0.7 MiB.

## System calls and buffers

The figures are from fio through NBD, with four servers on tmpfs, `encryption = "always"` and no standbys, on
an otherwise idle machine. They are the medians and ranges of three alternating runs, in MiB/s of 1 MiB requests
at depth 16.

| Change, by itself | Write | Read | Decision |
|---|---|---|---|
| None | 523 (502-525) | 875 (736-883) | |
| Receive 256 KiB of ciphertext at a time within a large frame | 688 (679-689) | 1,044 (985-1,069) | **Kept** |
| Encrypt 512 instead of 256 KiB ahead of the socket | 583 (553-590) | 978 (918-978) | Not yet: it doubles the memory and the turn of a busy connection |
| Reno instead of the host's BBR | 645 (606-658) | 1,098 (1,006-1,116) | No: loopback has no loss or queue, so it cannot choose for a network |
| No kernel thread for large sends | 407 (371-545) | 807 (622-907) | No |
| A send buffer of 4 MiB on Unix sockets | 509 (421-570) | 848 (840-947) | No |
| ... in plaintext, against 1,431 (1,412-1,824) and 1,952 (1,901-2,071) | 1,267 (1,191-1,375) | 2,263 (2,210-2,276) | No: writes lost what reads gained |
| An unsent limit of 4 MiB from the start | 531 (518-556) | 879 (877-977) | No |
| OpenSSL keeps its record buffers | 495 (461-523) | 910 (782-923) | No |

io-performance.md had found no gain from receives of 256 KiB. This series did, and the difference is not explained.
On top of the larger receives, in a second series, 512 KiB for both sizes gave 642 (622-645) and 1,074 (983-1,076)
against 619 (616-634) and 965 (860-1,001). Without the kernel thread as well, it gave 675 (594-680) and 1,117
(1,040-1,131), with 16% and 21% less processor time. That combination [slows a neighbor](batching.md#what-failed).

Turning the provider off changed nothing in either series, and the first guess was a fault of the build. The second
series printed the processor's flags: it has VAES but no AVX-512, so the provider was never loaded. ipsec-mb 1.3 has
no AES-GCM for VAES alone. **The provider's gain in throughput is therefore unmeasured.** On a loaded machine with
AVX-512, it cut the processor time of a MiB from 5.9 to 4.7-5.3 ms for writes, and from 3.3 to 2.8-2.9 ms for reads (two runs).

## Against 0.4.0

This is the second series, without the provider, with runs of 1.2 s on volumes of 128 MiB. "Now" includes every change
since 0.4.0 up to the larger receives, among them the standbys' write streams.

| Job | 0.4.0 | Now |
|---|---|---|
| 1 MiB write, no standby, MiB/s | 503 (462-525) | 619 (616-634) |
| 1 MiB read, no standby | 856 (645-903) | 965 (860-1,001) |
| 1 MiB write, standbys | 447 (404-552) | 552 (532-620) |
| 1 MiB read, standbys | 842 (665-914) | 1,013 (925-1,015) |
| 4 KiB write, 8 x 32, standbys, kIOPS | 95 (79-98) | **68 (61-74)** |
| 16 KiB write, 8 x 32, standbys | 39 (35-39) | **28 (26-30)** |
| 4 KiB read, 8 x 32, standbys | 210 (197-218) | 205 (193-213) |
| Depth-1 write; read, standbys, us | 256 (242-294); 158 (153-179) | 273 (250-304); 172 (162-186) |
| ... polling off, no standby | 546 (521-613); 330 (330-377) | 616 (606-651); 359 (353-367) |
| ... pinned to 8 idle processors beside 20 busy ones | 554 (544-645); 367 (359-491) | 286 (273-340); 191 (190-202) |

The aim for 1 MiB requests was 2.5 and 2.2 times, and this processor gives 1.2. The cause of the slower deep writes
is that every write now also goes to the standby at once: see [batching.md](batching.md).

## Depth 1

A profile of 4 KiB writes with polling off has no hot spot in this layer. TLS takes 12% of the samples, of which
the cipher has 2, and context switches and wakeups take 23%. Nothing was changed: the latency is in the number of
hops, which the replication protocol decides.

## Polling on pinned processors

The test for idle processors compared the machine's runnable threads with the size of the affinity mask, so a
pinned daemon on a busy machine never polled. Linux has no runnable count for a set of processors. `/proc/stat` has
each processor's idle time, but in ticks of 10 ms, and it is slower to read. So a loop reads it only when it is pinned
and the runnable count is inconclusive, at most five times a second. A loop on a single processor still never polls.
