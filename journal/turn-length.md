# Bounding a turn of the event loop

The simulator has no processor time, so nothing noticed a turn that grows with a volume.

| Option | Outcome |
|---|---|
| Measure each event's processor time | Not built. A seed would not replay |
| Count chunk accesses and checksummed bytes | Chosen. It misses work that is counted nowhere, and a real turn may run several events |

The random seeds have too few chunks to reach the bound, so `LargeVolumeTest` uses 163,840. It found two excesses:

| Work | Units | Change |
|---|---|---|
| The start of a checkpoint of 36,864 rows, where 98,304 were allowed | 135,168 | A generation ends at 32,768 changed rows |
| A window of trims of 1 GiB each | 209,667 | The primary splits them at 256 MiB |

Reading the code found a third. Each checkpoint copied and checksummed its manifest at once, which is 18 MiB for
16 TiB of data. It now writes only the changed blocks of the manifest's arrays.

On real processes and a shared machine, filling 2 TiB of empty chunks had a longest turn of 25 ms. That is
wall time, and its cause is not known. 16 TiB was not run. With 4 TiB of empty chunks, at a load average of 130, no running
server was declared down, the neighbors' longest write took 47 ms, and the volume stalled for 1.5 s when its mirror was killed.

A later run with 4 TiB measured processor time too: at most 9.8 ms in a copy, 4.6 in a comparison and 4.4 in a delete, where the wall times were
11 to 14 ms. [The runs with 16 TiB](runs-stall.md#a-large-volume) have only wall times. One turn of a serving shard exceeded
10 ms, with 11.2. A start had turns that doubled from 13 to 151 ms, and then one of 747 ms. By the code, these are the growth of the vector of loaded
rows and `Lineage::finish_loading`; no profile was taken. They were left, because the shard has not registered yet.

## Wrong guesses

- The client splits trims at 1 GiB, so splitting them on the server seemed needless. The trim test agreed, and its
  control passed too: chunks of zeros hold no data, so the test trimmed nothing.
- Empty chunks seemed free. They do not count as stored bytes, so their volume gets no standby and a short forecast,
  but each took a message. The 2 TiB stalled their writer for 22 s. A copy without a watermark now receives none,
  and any other receives 256 in a message. The price is that such a copy cannot list the omitted trims, so a former member
  from before them gets a full copy from it.
