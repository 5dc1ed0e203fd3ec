# Figures of the release b3c411d

The current figures are in [performance.md](../../docs/performance.md).

On one machine, one hot event takes 57,000 paid orders/s beside 200,000 background transactions/s. That is near its limit, and
the paid p99 was 130 to 473 ms. At 36,800 paid orders/s, the median second has a p99 of 15 ms. The target is 50,000 at 10 ms,
and **the latency targets and the throughput targets against other systems are missed**. No audit found a violation.
[Performance](../../docs/performance.md) covers 8 to 1,000 rented machines.

## Method

- **Hardware:** 32 virtual cores of a shared AMD EPYC host, with no other job in the virtual machine. All replicas share
  one virtual disk. Figures are from a *steady* machine, which its host gives priority, unless they name the *shared* one, which
  lost up to 6% of its CPU time to steal in a run. The steady one lost 23% in the baseline's first round, and at most 3% otherwise.
- **Cluster:** 8 nodes of 2 cores, 8 shards, 3 replicas, fsync on, default settings. The load generator has the other 16 cores.
- **Clients:** 64 for the hot event and 8 for the background, each connected to every node. A frame has up to 1,024
  calls. Partial frames are at least 0.5 ms apart, and a busy shard's batches at least 1 ms.
- **Commit:** 15fb77a, unless another is named.
- **Runs:** a cell lists all runs in order. A command starts a fresh cluster, but the runs on the shared machine used one
  for up to six workloads.

[Benchmarks](../../bench/README.md) defines the workloads, the measures and a valid run. In `churn`, decisions include refunds.

## The hot event, against the baseline

The two commits ran alternately, for 30 s each. 87% of the paid orders were cross-shard.

| Measure | Target | Baseline, 8b68dd5 | 15fb77a | Result |
|---|---|---|---|---|
| `scripts/benchmark churn` (80,000 attempts/s) | | | | |
| Calls shed or unanswered | 0 | 1,447,033; 874,505; 1,292,780 | 0; 0; 0 | met |
| Decisions/s | | 57,621; 92,299; 67,505 | 137,177; 137,219; 135,809 | |
| State changes/s | | 40,379; 74,014; 50,067 | 114,911; 114,987; 113,777 | |
| Paid orders/s, mean | | 26,124; 41,779; 31,295 | 57,664; 57,695; 57,107 | |
| Paid orders in the lowest second | 50,000 | 18,772; 32,039; 25,113 | 53,623; 51,907; 46,810 | met in two runs |
| Paid p50, ms | | 97; 84; 83 | 23; 19; 94 | |
| Paid p99, ms | 10 | 1,360; 651; 1,180 | 141; 130; 473 | missed |
| Paid p99 of the median second, ms | | 256; 231; 238 | 58; 45; 162 | |
| Background p99, ms | 10 | 50; 24; 31 | 26; 23; 29 | missed |
| `scripts/benchmark onsale` (about 24,000 paid orders) | | | | |
| Decisions in the lowest second | 50,000 | 77,273; 78,905; 79,280 | 78,997; 79,521; 79,497 | met |
| Paid p50, ms | | 100; 83; 46 | 10; 9; 10 | |
| Paid p99 from the first request, ms | 25 | 182; 147; 119 | 43; 30; 34 | missed |
| Rejection p99, ms | 5 | 54; 17; 19 | 10; 12; 11 | missed |
| Background p99, ms | | 40; 14; 16 | 10; 10; 10 | |

All the baseline's `churn` runs are invalid, because they shed calls.

## Throughput against other systems

Three replicas on 12 cores, one shard, majority fsync and stored request results. [The harnesses](../../bench/peers/README.md)
give PostgreSQL and Redis their peak at any latency, and hold Hotshard and Aeron Cluster to p99 <= 20 ms.

```sh
scripts/compare-peers --systems hotshard,postgresql,redis,aeron --runs 1 --duration 5 --workloads sales -- --rate 280000 --search-steps 4
scripts/compare-peers --systems hotshard,postgresql,redis,aeron --runs 1 --duration 5 --workloads sellout -- --rate 600000 --search-steps 4
```

Three rounds, each of which ran every system once, with Hotshard at f672886. The first ratio is of the medians, and the
second is Hotshard's worst run against the peer's best.

| Workload | System | Per second | p99, ms | Hotshard's ratios | Target |
|---|---|---|---|---|---|
| `sales` | Hotshard | 279,623; 279,954; 209,198 | 18; 16; 11 | | |
| | PostgreSQL 18.6, client-side batches | 133,004; 130,879; 118,396 | 64; 62; 81 | 2.14x; 1.57x | |
| | Redis 8.8.0, Lua batches | 153,113; 157,316; 134,842 | 87; 96; 102 | 1.83x; 1.33x | 10x: missed |
| | Aeron Cluster 1.49.3, hand-written state machine | 4,310,652; 4,311,869; 5,606,093 | 12; 9; 3 | 0.06x; 0.04x | |
| `sellout` | Hotshard | 599,401; 299,420; 599,266 | 12; 11; 17 | | |
| | PostgreSQL | 293,309; 341,016; 317,626 | 247; 223; 257 | 1.89x; 0.88x | |
| | Redis | 244,218; 264,820; 242,839 | 57; 58; 60 | 2.45x; 1.13x | |
| | Aeron Cluster | 3,885,022; 4,509,074; 5,225,374 | 15; 8; 9 | 0.13x; 0.06x | 2x: missed |

With `--duration 10` on another day, PostgreSQL reached 159,726 and 578,354, against which Hotshard's medians are 1.75x and
1.04x. Hotshard's search is coarse: its first step exceeded 20 ms in four of the six searches, and was then repeated once.
Without the latency limit, its steps reached 409,000 to 419,000 orders/s in two rounds, and 1.2 million decisions/s in two.

With wallets on 8 shards (`scripts/benchmark sales --rate 100000 --search-steps 4 --duration 5`), Hotshard pays
**100,011; 74,739; 100,092 orders/s** at a p99 of 18; 15; 18 ms. In two runs, 150,000/s had just over 20 ms. The target of
600,000, three times the best database, is **missed**. The median is 0.65 times that of Redis, which does no cross-shard work.

## Faults and overload

The fault runs were all valid. Those of `kill` are from the steady machine, and the others from the shared one.

`scripts/benchmark churn --rate 50000 --duration 7 --fans 500000 --fault FAULT --fault-at 2 --queue 40000`

| `FAULT` of the hot leader | Gap between paid orders, ms | Target | 40,000 queued requests answered after the gap, ms (target 500) |
|---|---|---|---|
| `kill`, at the default rate and fan count | 67; 74; 92 | 100: met | 301; 408; 344: met |
| `kill` (fa0c338) | 77; 84; 74 | 100: met | 411; 355; 402: met |
| `pause` | 292; 275; 256 | 400: met | 384; 374; 347: met |
| `partition` | 267; 214; 259 | 400: met | 254; 313; 294: met |
| `slow_disk` | 31; 31; 32 | | 243; 244; 315, counted from the fault |

Outside the fault and the 2 s after it, the paid p99 was 16 to 70 ms at 50,000 attempts/s, and 184 to 410 ms at 80,000. A power loss was not timed on
one machine. Its peers see no closed connection, as in a pause.

| `scripts/benchmark overload --duration 9 --fans 500000` (3 s at 10x) | Target | Three runs | Result |
|---|---|---|---|
| Decisions/s during the overload | 80% of the peak: 110,000 | 286,050; 207,919; 212,127 | met |
| Paid orders/s during the overload | 80% of the peak: 46,200 | 120,490; 86,179; 91,632 | met |
| Return to normal latency, s | 2 | 1; 1; 1 | met |
| Background p99 of the whole run, ms | | 25; 34; 33 | |

The peak is the best `churn` run above. The third run is invalid, because its generator fell 11 ms behind.

## Why targets are missed

The profiles are from about 0618a20 for `churn`, `onsale` and unbatched connections, and from earlier commits otherwise.

| Miss | Cause |
|---|---|
| Latency of `churn` at 80,000/s | The hot executor's thread is about 92% busy, so any stall leaves a queue that drains slowly. Its profile is flat: functions 34%, sockets, flushes and loan messages 18%, writes 11%, parking and resuming 11%, admission 6%, results 6%. [Further prefetching](tail-latency.md) gained nothing. |
| The spread between runs | The same code takes 2.6 to 5.9 us per call as the host's load changes, which exceeds that thread's margin. |
| Median latency below saturation | A rejection waits for the client's next frame and for the shard's batch, which is 3 ms long with 64 connections, and then for a commit. A paid order adds the wallet shard's commit. Shorter intervals need more packets than 2 cores can send. [Pushed loans](../design/pushed-loans.md) saved only 1.4 to 3 ms, for up to 2.4 times the packets. |
| Paid p99 of `onsale` | For the 300 ms in which seats remain, nearly every attempt needs a loan, and the executor is as busy as in `churn`. Its code is compiled by then. |
| The rate of `sales` | One thread executes a partition. A paid order takes 2.6 us on one shard and 4.1 us with a loan, mostly in cache misses; the targets allow 0.5 and 1.7 us. The log's thread is about 10% busy in `churn`, so command logging was not tried. |
| The rate of `sellout` | A rejection takes 0.53 us, and the target allows 0.1. Below that limit, the p99 is set by the first second, when the seats sell. |
| Unbatched connections | Each call costs a `recv` and a `send`, and the hot node's socket thread is 73 to 85% busy, two thirds of it in the kernel. |
| Restart and catch-up at 1 GB | Both cores are busy. Loading classes and compiling take 4 of the 10 s of CPU time. |

## Limits against measurement

The limits are from small C programs, or estimated from the counts of cache misses. The measurements are mostly from commits
shortly before 65747bf, and the executor's are from a harness without sockets. [hot-path.md](hot-path.md),
[threading.md](../design/threading.md) and [log.md](../design/log.md) have the conditions.

| Stage | Limit of the hardware | Measured |
|---|---|---|
| Cache miss | 190 to 440 ns; in effect there is no level 3 cache | |
| Executor, one rejection | One miss for the result index, about 0.25 us | 0.53 us, 370 bytes allocated |
| Executor, one paid order on one shard | Four misses, partly overlapped, about 1 us | 2.6 us, 1,050 bytes |
| Executor, one paid order with a loan | | 4.1 us, 1,680 bytes |
| Executor, one call of `churn` | About 6 us are available at the target rate, for sockets too | 2.6 to 5.9 us, 1,560 bytes |
| One `send` on loopback | TCP processing and the receiver's wake-up; io_uring saved nothing | 10 to 14 us; 31,000/s on the hot node in `onsale` |
| Log write and fdatasync | 0.15 ms alone | p50 0.75 ms, p99 3 ms, with 24 logs on one disk |
| CPU time of one sync | 105 to 190 us with direct I/O | 110 to 210 us |
| Hand-off to the leader's thread | | p50 0.1 ms, p99 3.5 ms |
| Commit | One sync and one round trip | p50 1.5 ms, p99 6.4 ms |
| Rejection in `onsale`, end to end | One commit | p50 5.1 to 6.6 ms |
| Paid order in `churn` at 50,000/s, end to end | Two commits | p50 10 to 11 ms |

## Ten minutes of `churn`

One run at each rate, **not audited**, on the shared machine.

```sh
export HOTSHARD_OPTS=-Xmx90g HOTSHARD_SERVER_OPTS='-Xlog:async -Xlog:gc,safepoint:file=/tmp/gc-%p:time'
scripts/with-cluster bash -c 'for step in load run; do bin/hotshard bench churn --rate RATE --duration 600 \
    --set recordedReadInterval=20 --state-directory /var/tmp/run --step $step; done'
```

| `RATE` | One value per second | Lowest | Median | p90 | p99 | Highest |
|---|---|---|---|---|---|---|
| 50,000 | Paid orders | 5,060 | 36,779 | 37,051 | 37,462 | 45,180 |
| | Paid p99, ms | 10 | 15 | 26 | 440 | 1,745 |
| | Background p99, ms | 8 | 11 | 16 | 109 | 494 |
| 80,000 (fa0c338) | Paid orders | 37,721 | 57,303 | 60,452 | 64,908 | 68,684 |
| | Paid p99, ms | 25 | 95 | 350 | 1,004 | 1,303 |
| | Background p99, ms | 19 | 30 | 37 | 107 | 247 |

At 50,000, the paid p99 exceeded 50 ms in 17 seconds. In 15 of them, steal was at least 39% of the CPU time used, and 108,679
calls failed in one such episode. The other two had 62 and 67 ms. The median young collection took 2.0 ms.

At 80,000 the executor is at its limit: 26 seconds had fewer than 50,000 paid orders, and 744,212 calls failed. That commit
shed calls sooner than the present one ([admission.md](../design/admission.md#restoring-the-grace)).

## Other shapes of a crowd

Three runs each on the shared machine, all valid. Each is a copy of the `churn` [workload file](../../bench/README.md#workload-files)
with the listed changes: `scripts/benchmark ./FILE --duration 6 --fans 500000`. The rates are medians. The target is a
background p99 of at most 25 ms. That p99 is over all shards, so it understates the hot shard's.

| Shape | Changes | Decisions/s | Paid/s | Hot p99, ms | Background p99, ms | Result |
|---|---|---|---|---|---|---|
| Holds expire in bulk | Only `holdSeats` of 1 to 4 seats, 20,000/s; `holdTimeoutMs` 2000 | 19,978 | | 8; 18; 9 | 7; 16; 8 | met |
| Heavy reading | 20,000 purchases/s, 50,000 `getAvailability`/s, 10,000 `getSeatMap`/s | 34,705 | 15,242 | 14; 23; 18 | 9; 18; 13 | met |
| Most buyers cannot pay | 40,000/s; `insolventFraction` 0.9 | 43,105 | 3,222 | 9; 18; 19 | 7; 11; 13 | met |
| One busy wallet | Only `transferFunds`, 20,000/s; `recipientCount` 1, `homeAtRecipient` | 20,011 | | 19; 10; 16 | 14; 8; 10 | met |
| Four hot events | `events.count` 4, 80,000/s in all | 138,876 | 60,965 | 22; 10; 18 | 18; 8; 13 | met |
| Unbatched connections | 20,000/s; `connections` 2000, `maxCallsPerFrame` 1 | 34,671 | 15,238 | 18; 14; 81 | 9; 7; 47 | met in two runs |

## HTTP, cancellation, loading and export

These figures and those of the next section are from a machine of the same kind with up to 13% steal. "Loaded" means that
builds ran on the same cores. Each is one run unless several are listed. [tasks.md](tasks.md) has more.

| Task | Measured | Commit |
|---|---|---|
| `scripts/with-cluster bench/tasks/http.sh 2` (closed loop, no TLS) | | 0bb2885 |
| `depositFunds` on 1; 64; 4,096 connections | 407; 11,044; 157,760 calls/s, at a p99 of 3.9; 12; 62 ms | |
| `getWallet` on 512 connections | 73,033 calls/s, p99 11 ms | |
| A request of 67 KB; a response of 20 KB, on 64 connections | 5,147; 8,198 calls/s, at a p99 of 63; 17 ms | |
| `scripts/with-cluster npx tsx bench/tasks/typescript.ts` | | 0bb2885 |
| One Node process with 1; 64 calls at once | 221; 6,329 writes/s | |
| `scripts/with-cluster bench/tasks/cancel.sh --fans 500000` | | f3b769e |
| Refunding 60,000 orders, which is [paced](tasks.md#pacing-the-due-calls) | 2.9 s | |
| Background p99 meanwhile (target 25 ms) | 9.7; 9.0 ms: met | |
| `NODES=4 scripts/with-cluster bench/tasks/cli.sh`, loaded | | 0bb2885 |
| Loading 500 MB of history; 2 million wallets | 5.1; 4.0 s | |
| Exporting 2.2 million wallets; 5.6 million orders | 4.4; 10.0 s | |

## Memory and restart

Three nodes; the restarted one has 2 cores, and its files are in the page cache. Load with `bin/hotshard bench churn --step
load --history-size 4GB --fans 1000 --background-rate 0 --state-directory DIR`, wait for the checkpoints, and run
`bench/tasks/restart.sh [--empty]`. Rates are of encoded rows, from the start of the process.

| Measure | Target | Measured | Commit | Result |
|---|---|---|---|---|
| Row memory against encoded rows, 1 GB | 1.3x, plus 1 GiB per node | 1.10x; 1.78 GB for the whole process | about b7c8926 | met |
| The same for wallets alone, in the row store | 1.3x | 1.40x | about ade92a0 | missed |
| Restart with 4 GB | 200 MB/s | 8.2; 11.0; 8.9 s: 363 to 489 MB/s | b36497e | met |
| Catch-up of 4 GB | 200 MB/s | 16.8; 19.9; 19.6 s: 201 to 239 MB/s | 0bb2885 | met |
| Restart with 1 GB, on two rented machines | 200 MB/s | 172 to 218; 217 to 277 MB/s | 0196fd9; f3b769e | met on one |
| Catch-up of 1 GB, on the second | 200 MB/s | 138 to 161 MB/s | f3b769e | missed |

A shard that is killed while busy also replays a log of up to 1.5 times its row memory, at about 95 MB/s, which misses the
target. A node then warms up for 19 to 26 s, during which it already replicates. See
[checkpoints.md](../design/checkpoints.md) and [row-store.md](../design/row-store.md).

## `churn` on 8 two-core servers

Commit f672886 with default settings, 64 hot clients and four 4-core generators. Each run starts an empty cluster and steps
through three fractions of the load for 10 s each. A cell has three runs on the same machines. Their audits passed, but none is a
[valid run](../../bench/README.md#a-valid-run), because all shed requests. The target at full load is 50,000 paid orders in every
second, with paid and background p99 of at most 10 ms.

The result depends on the machine that leads the hot event. The fast leader was chosen as the fastest of its eight
machines in a CPU test, and the slow one was about the median of a second group of eight. At full load the hypervisor withheld 0.27 to 0.29 cores from
the first, and 0.23 to 0.39 from the second.

| Leader | Load | Paid orders/s | In the lowest second | Paid p50, ms | Paid p99, ms | Background p99, ms | Requests shed |
|---|---|---|---|---|---|---|---|
| Fast | 25% | 15,201; 15,079; 15,012 | 14,895; 14,433; 13,639 | 34; 46; 44 | 133; 171; 140 | 50; 61; 62 | 0; 0; 0 |
| Fast | 50% | 28,953; 29,229; 29,119 | 25,823; 19,558; 24,816 | 67; 54; 77 | 227; 453; 231 | 79; 86; 92 | 0; 0; 0 |
| Fast | 100% | 26,993; 36,587; 32,763 | 11,011; 5,472; 18,743 | 103; 103; 102 | 557; 528; 651 | 204; 305; 223 | 432,946; 296,217; 349,821 |
| Slow | 25% | 13,412; 15,040; 6,744 | 6,298; 14,247; 4,628 | 152; 71; 232 | 1,696; 303; 1,458 | 180; 102; 299 | 23,182; 0; 109,464 |
| Slow | 50% | 29,105; 17,248; 5,977 | 22,479; 4,058; 1,323 | 49; 83; 131 | 326; 623; 473 | 138; 175; 334 | 6,009; 166,393; 322,317 |
| Slow | 100% | 27,017; 3,907; 2,377 | 8,248; 758; 399 | 87; 140; 173 | 557; 549; 573 | 807; 831; 485 | 471,346; 766,182; 869,333 |

**Overload reduces a slow leader's throughput**: in two runs it paid fewer orders at full load than at a quarter of it.
So did two other leaders, in one run each, with 2,278 and 1,720 paid orders/s at full load.

On other machines, commit 39f62cd reached 56,000 paid orders/s at p99 276 and 293 ms in two runs, and 7,000 in a third with
another leader. The hypervisor withheld only 0.04 cores in a sample of the first. The two commits were not compared on the same machines.
[The journal](scale-runs.md#eight-two-core-servers) has those runs and a profile, and shows that
[the core reservation](scale-runs.md#the-core-reservation) makes no measurable difference here.
