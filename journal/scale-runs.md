# Runs on rented machines

The results are in [performance-at-scale.md](../docs/performance-at-scale.md). This file has the comparisons that chose
the settings. They are single runs on 30 two-core servers with 40 GB, 300 clients and 20,000 background calls/s.
All passed their audits. The first `churn` was invalid for a send lag of 11 ms, and the overloaded one for that and for
its shed requests.

## Where the time goes

The first `churn`, with default settings at only 10,000 attempts/s, had paid p50 86 ms and p99 196 ms. It was not the
hot leader: background calls, which do not reach it, had p99 120 ms.

A profile of an ordinary server that was also a relay gave 21% of the samples to the network tunnel's process and 20%
to Hotshard's two event loops. About 20% went to kernel workers of the virtual network and disk. The hypervisor
withheld another sixth of the two cores. TCP's round-trip estimate between servers was 2 to 19 ms, against 2 ms when
idle. A paid order crosses up to six round trips and waits for two commits, and so takes several of those delays. The
cost is per packet and per fsync, not per call: background p99 was 32 ms at 170 calls/s per server and 47 ms at 1,330.

## Batch intervals and relay trees

A build with adjustable constants changed them every 10 s within one run. The table gives the median of the last seven
one-second p99 values of each period. The leader had 4 cores, the rate was 18,000 attempts/s, and clients sent every 4 ms.

| Batch, ms | Link, ms | Relays | Paid p99, ms | Background p99, ms (mean) |
|---|---|---|---|---|
| 1 | 1 | 15 + 2, at 2 ms | 111 | 55 |
| 4 | 4 | 15 + 2, at 2 ms | 88 (98 in the first period) | 50 |
| 2 | 2 | 15, at 2 ms | 89 | 61 |
| 4 | 4 | 15, at 4 ms | 74 | 48 |
| 4 | 2 | 15, at 4 ms | 73 | 47 |

Longer intervals lower the tail here, so the interval became the setting `batchIntervalUs`, with one value for batches
and links. Its default stays at 1 ms, which suits one large machine. Choosing it automatically was not tried.

The same method, with a 2-core leader offered 30,000 attempts/s (23,000 paid orders/s), which it could not hold:

| Relays | Paid orders/s |
|---|---|
| None, batches at 3 ms; at 6 ms | 2,800; 2,450 |
| One level of 15; of 8 | 19,300 to 21,000; 20,300 |
| Two levels, batches at 1 ms; at 2 to 4 ms | 18,300; 20,900 to 21,500 |

So relays raise the leader's capacity about sevenfold. One level suffices for 30 servers. The 300 servers used two,
because of the arithmetic in [relays.md](relays.md); the trees were not compared at that size.

## One event loop or two

In those runs the odd servers had one loop and the even ones two. Their mean idle time was 0.65 and 0.66 cores, with a
range of 0.44 to 1.02. Latency was not measured per server. The default stays.

## What went wrong

- **The balancer moved a range during the bulk load.** One shard loaded more slowly, looked a third smaller than the
  others, and received a range from its neighbor. It then became the largest, and another move followed. Nothing was
  lost, but the large runs postpone balancing with `balanceDelayMs`. The balancer should ignore sizes that still change
  quickly; that is not built.
- **The default `rowMemoryBytes` leaves no room for a repair at 4 GB per node**, by arithmetic: a fourth replica of
  1.46 GB exceeds 90% of 70% of 8 GiB. The runs raised it to 6.8 GB, and the repaired nodes then had 6.5 GiB resident.
- **An audit without `--history-size` exports the whole history** of a cluster that has one. The first background run
  omitted it, and its audit was stopped after two minutes.
- **Bursts switched relays on.** During the on-sale on 300 servers, 46 ordinary nodes built a relay tree, although the
  skew of the background should put only a few over the limit. The rate was judged per window of 50 ms, so the burst
  after a network delay was enough. With the smoothed rate, 7 did during `churn`. The workloads differ, so the effect on
  latency was not isolated.
- **`--duration 120 --fault-at 40` was refused**, because the time was validated before the duration was scaled.
