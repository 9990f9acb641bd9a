# Large reads of a full overlay

## Problem

After small writes, 1 MiB reads ran at a third of Ceph's rate, and at half of a fresh volume's. A third of the blocks were in runs, and each split the read of its extent:
77 to 115 requests and up to 1 ms of system time for each MiB.

## Options

| | Requests for each MiB | Blocks read | |
|---|---|---|---|
| One request for each contiguous part, as in 0.4.0 | 77 to 84 | 256 | |
| Read an extent across its gaps | About 50, calculated | About 350 | Kept |
| ... and read the runs ahead of a sequential reader | 10 | 360 | Kept |
| Merge what is read | 4 in the end | | Not built: it moves 2.6 times the overlay first |

- Volumes that are filled together share their table pages, so a run in row order interleaves them. Within a page, runs are now sorted by layer and offset, which needs no change of the format.
- A window of 16 MiB is a burst of hundreds of requests that the scheduler does not see. So the window is twice the bytes that the scheduler has let in, and copies and scrubs,
  which read single chunks, have none.

## Result

Four stores of 1 GiB read 1,509 MiB/s (1,376-1,602) against 1,260 (1,173-1,282), in three alternating runs. On a faster machine, with
62 requests before and 12 after, they read 2,167 (2,017-2,258) against 1,974 (1,053-2,000). **The target of twice is missed.** The first disk reads about 2,700 MiB/s, and
the dead blocks in the extents make 1.4 bytes of each, so this layout cannot exceed 1,900. The wrong guess was that requests were nearly all of the cost; they were 60%.
