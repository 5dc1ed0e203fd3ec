# The slow seconds of a long run

## Problem

Ten minutes of `churn` had a paid p99 of 34 ms, although the median second had 9. Two episodes reached 528 ms. The suspects
were page faults, the generator's recording, checkpoints, spills, segment recycling and the host.

## Method

Two unaudited runs on a Xeon machine recorded each CPU's steal time and the disk's counters four times a second, each thread's
CPU time and page faults, and every safepoint. Both had checkpoints and spills throughout. Latencies are in ms.

## Steal

The first run (16a1849, 178 s) had the same kind of episode, from second 7 to 104.

| Steal of all 32 CPUs, ms per second | Seconds | Paid p99: median second; worst | Background p99: the same |
|---|---|---|---|
| Below 100 | 75 | 8.2; 14.3 | 5.9; 9.3 |
| 100 to 500 | 14 | 11.6; 42 | 8.2; 20 |
| 500 to 1,500 | 40 | 17.8; 34 | 12.0; 20 |
| More | 49 | 45; 1,483 | 28; 586 |

**Every second with little steal met both targets.** A paid order waits for many threads in sequence, so 3% of steal doubles its
p99. The ten-minute run recorded no steal, so its cause is inferred. A report now has `stealMs` for each second.

## Other processes

The second run (120 s) had little steal and a median second of 8.4, but three episodes. The machine was short of memory, and
held other jobs' idle processes and files.

| Second | Paid p99 | Evidence |
|---|---|---|
| 46 | 101 | Both cores of the hot node were busy for 0.5 s, while its threads used one. Its loop waited 120 ms for a core. |
| 51 | 26 | Page reclaim, and 130 MB more writes within 0.25 s |
| 61 to 65 | up to 113 | 4.6 GB of discards, mostly in requests of 4 to 22 MB, as 11 GB of memory became free. A node deletes 2 MiB at a time. |

The last began together with a backup, which was the first guess. But a backup deletes nothing, and its other 21 seconds had 7 to 16.
The processes responsible were not identified.

## The system's own costs

| Suspect | Finding |
|---|---|
| Page faults | Under 10 per second on a loop. Mapping a huge page took 0.2 to 0.3 ms. |
| The generator | No allocation stall |
| Deleting a checkpoint of 300 to 460 MB | That second has 8.5 to 11, against about 7. Slower deletion could fall behind a bulk load, and was not built. |
| Collections | See [collector.md](../design/collector.md). |
| Deoptimization | A rare branch of the row cache discarded compiled functions 16 times in 15 s. It is no longer inlined. |

## The disk of the EPYC machines

There the device completes 27,000 requests/s, against 54,000, and ordinary seconds have 10 to 14 and a background p99 of 8 to 11.

**Direct I/O for the log** was built (bf7d426) and removed (bcbe2e2). In alternating runs of 12 s, the median second had 26, 12.8 and
11.7 with the page cache, and 13.1, 11.0 and 12.7 without. The first met heavy steal. Requests, bytes and CPU time were the same.

A block trace showed a third request in many syncs. These file systems have no journal, and such an ext4 writes the inode in
`fdatasync` whenever its modification time has changed, which is up to 250 times a second for each log. No portable call avoids that.

## Backlogs without steal

Ten audited minutes of 6d00d2d on a new cluster, with 16 s of steal, had a paid p99 of 10.4. The worst second had 21.

Three more clusters each served five sales in a row. Three of their twelve `churn` runs had backlogs, with under 0.3 s of steal: paid
orders fell to about 51,000/s for a second, and its p99 or the next one's reached 117 to 342 ms. Two of these runs were the second
and third sale of one cluster, and one of them had a backup, which began after its first backlog. The cause was not traced. Candidates
are recompilation in a later sale, a slow core, and checkpoints, which [no longer run at nice 10](crowds.md#thread-priorities).
One `churn` with `hot.maxRequestIdAgeMs=600000` held the rate, but its first second had a p99 of 176 ms. So the indexing that old
request IDs start is a candidate too.

## What remains

- On EPYC, single seconds reach 25 to 80 ms without steal, most often the first second of a cluster's second sale. They were not traced.
- On EPYC, `onsale` has a rejection p99 of 10 to 13 over its first 5 s, and on Xeon 4.4. Neither a collector nor direct I/O promised
  to close that gap, since neither helped `churn`.
- Peers' sockets take a fifth of the hot loop. Moving them to the idle loop adds a wake-up to each hop, which only two-core machines can judge.
