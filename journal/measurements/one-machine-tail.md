# Tracing the slowest paid orders, and the start of a sale

## Method
8 nodes of 2 cores on a 32-core AMD EPYC machine, unaudited. Temporary timers recorded sampled calls, and the wall and CPU time of
long loop iterations, disk tasks and prefaults. `-Xlog:safepoint,deoptimization=debug` gave the rest. Latencies are in ms.

| | 843ca04e | 880df340 with the trials below |
|---|---|---|
| `churn`: paid p50/p99; the first run is on a [fresh machine](../design/page-cache.md) | 17.1/53; 8.6/56; 8.1/20 | 8.3/31; 7.2/19 |
| `churn`: background p99 | 27; 14; 14 | 14; 12 |
| `onsale`: paid p90/p99 | 80/98; 24/37; 38/58 | 15/38 |
| `onsale`: C2's share of a core on the hot leader | 34%; 14%; 35% | 10% |

The hot leader's loop is 89 to 92% busy, and its other loop is idle, since relays use the peers' sockets. So every pause drains slowly. An
ordinary second has a p99 of 13 to 20, with no single cause: without the calls that overlap the leader's collections, spills or
prefaults, the p99 of a quiet run falls by at most 0.4 each.

## The first second
| Deoptimization | Remedy | Evidence afterwards |
|---|---|---|
| `hasLegacyId`, over 50 traps on all nodes: the warm-up had another class of `LegacyResults` | A final method | Absent |
| `HotPuts.claimSlot`, at a collision of hashes | One branch for the whole key | Absent |
| `announceLineage`: the warm-up's catalog had no lineage | It has one | Absent |
| `isolate` discarded the code that decodes and dispatches link frames, and the sale compiled it again | The warm-up isolates a partition | Absent. In the emulation with 100 shards at 30,000 attempts/s, the first second's paid p99 was 103 instead of 144 (one run each). |

Log retention also made 6 of 16 warm-ups end early, presumably at their limit of disk space, so scratch nodes now retain 4 MiB.
The first 50 ms of `onsale` still have a p99 of 42, and all later ones 11 to 18. That is **unexplained**. Traps remain in
`BatchPacer` (32 owners, while the warm-up has 12 shards), `HotKeyDetector.sampleRead`, `ShardRelay.updateReplicas` and
`ShardLinks.receiveFrame`. The warmth of a new leader was not measured. [sale-start.md](../design/sale-start.md) continues from here.

## Backlogs of 80 to 110 ms
Four of five runs had one. In most, iteration after iteration took 7 to 9 ms for 2 to 4 ms of CPU time, which fits a loop that shares its
core with another thread at the kernel's tick of 4 ms. That thread was not identified; the compiler is the suspect. A C program reproduced it:
of two busy threads that may use 2 of 32 CPUs, one lost 18 to 25 ms at the median and 50 at the 90th percentile to the other's burst of 50 ms.
A short sleep after each preemption lets the kernel place it again, and cut that to 8 to 9, and 10 to 16.

That sleep was built, and never entered the product. On one node whose loop was 68% busy, with injected bursts, the paid p99 was 17.9 and 19.7
without it, and 22.6 and 20.2 with it. It was not timed on a saturated leader, where it should matter, and steal time would trigger it too.

## Scheduling policies
These were switched every 0.7 s within two runs. Cells are paid p50/p99, and the background p99. None was adopted: `SCHED_IDLE` can starve
spills on a saturated node, and that was not tested.

| Policy | Run 1 | Run 2 |
|---|---|---|
| Default | 9.0/30; 14.5 | 7.6/15.4; 11.5 |
| `SCHED_IDLE` for background disk threads and the prefaulter | 7.9/50; 13.7 | 6.9/16.2; 11.1 |
| Also time slices of 0.1 to 1 ms for logs and loops | 8.1/19; 12.2 | 6.8/14.9; 10.4 |

## Changes that were not timed by themselves
- A shard's replicas spilled within 13 ms of each other. Each now ends its first generation at a random 50 to 100%.
- Writing the commit index with the next entry (72668c47) saved an fsync, but broke the witness tests, and ebbb36f3 reverted it.
- A spill and the next generation's prefault started together, and took both cores. The later runs above had them in sequence. The product now maps it when the open generation is half full.

## Eight variants of pacing and scheduling
One build switched variants every 3 s during 72 s of `churn`, on an idle 32-core EPYC machine, unaudited. Each column is one cluster. A cell is the
median of 4 to 6 one-second windows, as paid p50/p99. The default had 450 batches/s, commits of 1.3 ms, and a loop that was 88% busy, of which 48 points were the executor.

| Variant | Default settings | No relays | Three loops |
|---|---|---|---|
| **Default** | 8.1/16 | 9.2/18 | 8.2/17 |
| Links flush on their timer, and not at commits | 7.8/16 | 9.2/21 | 7.1/15 |
| An interval of half a commit latency, not 1.5 | 7.5/16 | 11.4/30 | 7.6/16 |
| Both | 7.9/17 | 10.4/21 | 7.0/14 |
| An interval that is 1 ms longer | 10.6/20 | 10.6/22 | 10.2/20 |
| The leader's loop alone on one core | 9.4/20 | 8.8/18 | 7.6/17 |
| `SCHED_IDLE` for background disk threads, the prefaulter and the compilers | 8.1/16 | 8.4/18 | 7.5/14 |
| Relays do not hold their bursts | 9.9/18 | 9.7/20 | 9.8/20 |

No variant comes near the target of 12, and none gains in all columns, so none was adopted. A call takes 3.0 us in that executor, against 1.6 in `scripts/benchmark-executor` on the same
kind of processor. There, C2's default inlining limits gave 1,510 ns for 1,571, in one run.
