# The slow seconds of `churn`

## Problem

In ten minutes of `churn`, one second in five had a paid p99 above 50 ms. Garbage collection, checkpoints and steal did not
explain them. Whole runs could not compare remedies either, because the host's load changed the p99 threefold between runs.

## Method

- Temporary timers logged each step of a loop above 6 ms and each disk task above 8 ms, with its CPU time and its wait
  in the run queue. What remains of the wall time is blocking or steal.
- A script changed the threads' affinities and nice values from outside, every 3 s of one run, and discarded the first
  second after each change. So all options met the same host. Each table below is **one run**, audited, on 8 nodes of 2
  cores with 500,000 fans. A cell has the median and the worst of 10 to 12 one-second p99 values.

## Causes

**1. The executor lost its core.** A result spill takes about 20 ms of CPU time, twice a second on the hot shard's replicas,
and the compiler adds bursts. Three threads then share two cores. The leader's loop needs 80 to 90% of one, so its queue
grows, and afterwards drains at only the remaining 10 to 20%.

| The hot node's threads | Loop's wait for a core | Paid p99, ms | Background p99, ms |
|---|---|---|---|
| 70,000 attempts/s: as before | 5 to 12% | 66; 153 | 30; 49 |
| All but the leader's loop at nice 6 | 2 to 7% | 45; 136 | 27; 40 |
| **The leader's loop alone on one core** | 0 | 39; 58 | 25; 31 |
| 50,000 attempts/s: as before | 7 to 10% | 55; 168 | 24; 31 |
| **The leader's loop alone on one core** | 0 | 36; 67 | 21; 30 |

An earlier attempt had pinned each loop to a core and found no gain ([threading.md](../design/threading.md)). The gain comes from
keeping every other thread off that core. `CoreReservation` does so only while the loop is busy, on exactly two CPUs.

Its first rule also reserved the core whenever the leader's loop was briefly the busier one. With 2,000 unbatched
connections that starved the client loop, which needs 80% itself: the run's background p99 was 35 ms, against 17 ms in a run
with no reservation. A busy client loop now prevents the reservation. Reserving the core for that loop instead gained
nothing (15; 36 ms against 14; 40).

**2. Spills delayed sockets and log writes**, on every node. With the reservation, at 70,000 attempts/s:

| Nice 10 for | Paid p99, ms | Background p99, ms |
|---|---|---|
| Nothing | 39; 76 | 23; 34 |
| **Background disk threads**, and the prefaulter | 26; 65 | 17; 24 |
| The compiler threads too | 27; 58 | 17; 30 |

The same idea had been dropped once, after whole runs showed no gain ([hot-path.md](hot-path.md)). The prefaulter is back at
normal priority: it holds the process's `mmap` lock, and a leader once blocked for 19 ms just as it allocated a generation.
That link is inferred from the timing. The price of nice 10 is probably 0.6 s of a 1 GB catch-up
([checkpoints.md](../design/checkpoints.md)).

A spill also reads its generation in order now, and no longer block by block: 21 ms of CPU time became 15 (means of 405 and
491 spills in two runs).

**3. Shard threads touched new result memory first.** Row chunks were allocated one ahead and mapped in the background, but
a generation was used at once, so the thread took its page faults for up to 29 ms. That recurred until the 128 MiB budget
was full, which on a background shard takes minutes. With a spare generation, the CPU time in the followers' long steps fell
from 421 ms in 33 s to 18 ms in 48 s, and in the leaders' from 197 to 70.

**4. A node whose warm-up had failed stayed cold.** Nodes on one machine chose their scratch ports at the same moment, and
released them before they listened. In one logged collision, the background p99 was 1.4 to 2.0 s for four seconds. Earlier
`onsale` runs had the same symptom, but their logs were not kept: one in three at 65747bf, and two in three at 0196fd9,
whose warm-up needs more ports. The ports now stay bound.

## What remains

In 30 s at 80,000 attempts/s on a quiet host (68fca53), the median second had a paid p99 of 20 ms, and two were above 50.
One of these was the blocked allocation above. The other was a backlog with no long step, as when the host slows the core.
On one day the same binary took 2.6 to 3.9 us per call in process, as the host's load changes, and 80,000 attempts/s leave a margin of
about a tenth.

Ten minutes at 50,000 attempts/s (15fb77a) had 17 seconds above 50 ms instead of 126, and heavy steal in 15 of them. The
median second went from 33 to 15 ms. These are single runs on different days. A later run of the baseline confirmed cause 4:
its one failed warm-up came with its only background p99 near 1 s. On rented machines whose network tunnel shares the two
cores, the reservation made no measurable difference ([scale-runs.md](scale-runs.md)).

## Failed attempts to widen that margin

In process, by mean time per `churn` call against the unchanged build in the same JVM, four runs each
([hot-path.md](hot-path.md) has the harness). None was kept.

| Change | Time per call |
|---|---|
| A hash in front of the recent acquires, a flag in place of a map lookup, and 384 dirty rows | 0.98 to 1.01 |
| Also prefetching the loans of a frame of grants, and their values | 0.98 to 1.01 |
| Also prefetching the cold home row that a parked call had read | 1.02 to 1.04 |
| `AllocatePrefetchInstr=2`; `=3` with a distance of 512; that distance alone (pairs of processes) | 1.02 to 1.04; 0.97 to 1.02; 0.99 to 1.01 |

The allocation profile is as flat as the CPU's: no site has more than 7% of the 1,560 bytes per call.
