# Grants that are not used

## The problem

[On 333 machines](where-the-time-goes.md), placement had granted the whole budget, and the copies moved half of it. In the simulator (seed 20004944 of that time),
one copy between disks of 130 and 390 ms held the whole budget for two minutes, while another writer waited with the reason `budget`. These were three faults.

## 1. A copy waited for each flush of its target

The source's window is 50 ms of its rate, because what waits in a socket arrives as one burst when a link heals. The target acknowledged only durable pieces. In that seed the window
was 35 KB, and a flush behind the guests' writes took 1 to 10 s, so 1 MiB took minutes. The guess in [slow is better than stalled](slow-is-better-than-stalled.md), that small logs were the cause, was wrong.

A target now acknowledges the pieces of urgent copies on receipt, while at most 1 MiB of all such pieces is not yet durable. No decision depends on those acknowledgements: the completion
has its own flush. A larger window was the other option, and would have broken the budget after a heal.

## 2. A long copy that is slower than its grant

The source compares what it has sent with what it was granted, every 0.4 s, and reports a usable rate. Placement gives the rest of the budget to other copies, and back to this one if nobody takes it.

The copy keeps its place on both links. Otherwise a source with a slow disk would start its next copy, both would report less, and soon all of its copies would share the disk, which doubles the mean stall.

## 3. Short copies end before they can report

So placement also compares the zone's bytes on the wire with the budget, each second while all of it is granted. Below 96.5%, it lowers the part of each link that is offered in the first round, down to an eighth.
More sources then copy at lower rates. A fixed minimum duration for each copy was the other option. At a quarter of the backlog it raises the mean stall by 25% where the hardware is fast enough.

A source with a long queue also goes first: one with a quarter of the longest queue ranks as if its volumes were twice as large.

## Results

The region model with the machines' zone: 333 servers of 500 Mbit/s, 13,320 volumes of 64 MiB, 15% with a writer, no standbys, and one domain lost. The slow hardware is
`--hardware-rate 35e6 --hardware-sigma 0.5 --copy-setup-time 0.1`. One seed each. The share of the budget is that of the seconds throughout which a copy waited for it, and at most 93.6% is possible.

| Slow hardware | Budget used | Stall: mean, p50, p99, maximum, s |
|---|---|---|
| Before | 38% | 31.6, 31.3, 63.8, 87 |
| With 2 alone | 60% | 21.6, 21.3, 49.5, 85 |
| With 3 alone | 63% | 17.5, 16.7, 46.3, 84 |
| With both | 82% | 17.1, 16.2, 47.7, 84 |
| ... and long queues first, at half and at twice the chosen weight | 83%; 84% | 16.8, 16.2, 45.3, 84; 16.8, 16.1, 46.3, 84 |
| With both, and volumes of 1 GB | 91% | |

The 82% are the first seconds, in which the share falls. After them no copy waits for the budget. The maximum is the slowest source's own time, which no order changes.

With hardware as fast as configured, the mean stays at 13.5 s, and long queues first lowers the maximum from 28 s to 25 or 26 s. In `mass-loss` with 120 servers and realistic sizes, the mean rose from 61.1 to 63.1 s, and
the median and the share over 30 s did not change: once space has run out, the share falls although the hardware is not the limit. None of this has run on separate machines yet.

## Details and rare cases

- A copy that uses less than its grant, because a disk or a link is slower, reports the rate that it can use. It keeps its part of both
  links, and other servers' copies get the rest of the budget. While the whole budget is granted and the zone sends less, placement also
  spreads it over more servers, at down to an eighth of each one's cap.
