# Runs on rented machines

The results are in [first-large-runs.md](first-large-runs.md). This file has the comparisons that chose
the settings. Up to "What went wrong", they are single runs on 30 two-core servers with 40 GB, 300 clients and 20,000 background calls/s.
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
and links. Its default stays at 1 ms, which suits one large machine. The interval now grows by itself, with the commit
latency and [behind relays](../design/relays.md#one-budget-instead-of-five-settings).

The same method, with a 2-core leader offered 30,000 attempts/s (23,000 paid orders/s), which it could not hold:

| Relays | Paid orders/s |
|---|---|
| None, batches at 3 ms; at 6 ms | 2,800; 2,450 |
| One level of 15; of 8 | 19,300 to 21,000; 20,300 |
| Two levels, batches at 1 ms; at 2 to 4 ms | 18,300; 20,900 to 21,500 |

So relays raise the leader's capacity about sevenfold. One level suffices for 30 servers. The 300 servers used two,
because of the arithmetic in [relays.md](../design/relays.md); the trees were not compared at that size.

## One event loop or two

In those runs the odd servers had one loop and the even ones two. Their mean idle time was 0.65 and 0.66 cores, with a
range of 0.44 to 1.02. Latency was not measured per server. The default stays.

## What went wrong

- **The balancer moved a range during the bulk load.** One shard loaded more slowly, looked a third smaller than the
  others, and received a range from its neighbor. It then became the largest, and another move followed. Nothing was
  lost, but the large runs postpone balancing with `balanceDelayMs`. The balancer now ignores sizes that still change.
- **The default `rowMemoryBytes` leaves no room for a repair at 4 GB per node**, by arithmetic: a fourth replica of
  1.46 GB exceeds 90% of 70% of 8 GiB. The runs raised it to 6.8 GB, and the repaired nodes then had 6.5 GiB resident. The
  default has since been raised.
- **An audit without `--history-size` exports the whole history** of a cluster that has one. The first background run
  omitted it, and its audit was stopped after two minutes.
- **Bursts switched relays on.** During the on-sale on 300 servers, 46 ordinary nodes built a relay tree, although the
  skew of the background should put only a few over the limit. The rate was judged per window of 50 ms, so the burst
  after a network delay was enough. With the smoothed rate, 7 did during `churn`. The workloads differ, so the effect on
  latency was not isolated.
- **`--duration 120 --fault-at 40` was refused**, because the time was validated before the duration was scaled.

## Eight two-core servers

`churn` at ddb7b87, with 10,000 attempts/s and 25,000 background calls/s. The table gives CPU time in cores, of two.

| | Hotshard | Tunnel | Withheld | Idle | Paid p50 / p99, ms |
|---|---|---|---|---|---|
| Hot leader | 0.62 | 0.90 | 0.37 | 0.06 | 144 / 889 |
| Ordinary server | 0.45 | 0.70 | 0.11 | 0.52 | |

The hot executor's loop got only 0.31 cores, because the tunnel runs at a higher priority. In the leader's profile the
engine had 52% of the samples, Netty and the node 17%, socket calls 16%, the disk 5% and TLS 4%. On the ordinary
server, wake-ups had 19% and the disk threads 18%, for about 1,000 flushes a second.

`batchIntervalUs=8000` alone raised the paid orders at a quarter of the full load from about 5,000 to 15,000 a second.
With only 12 hot clients as well, the best second had 27,800. So the limit was packets and fsyncs, which led to the
interval that follows the commit latency. A wrong guess: the first packet counts came from the TCP counters, which
include the tunnel's own segments, and were nearly twice too high.

In steps of 10%, 25%, 50% and 100% of the load, ddb7b87 paid 6,100, 5,400, 1,300 and 1,800 orders a second in one run.
The fair comparison is the slowest of the three later runs, whose leader lost as much time to the hypervisor: 6,200,
14,700, 11,600 and 7,100. They were not alternated, and the earlier one kept its data on a loop device.

These are the three later runs, at 39f62cd on one cluster. All passed their audits. The third shed nothing, and its lowest
second had 47,030 paid orders. The second had another leader, which lost 0.3 to 0.4 cores to the hypervisor, against 0.04 in a
sample of the first.

| Load | Paid orders/s | Paid p50, ms | Paid p99, ms | Background p99, ms | Requests shed |
|---|---|---|---|---|---|
| 10% | 6,259; 6,239; 6,252 | 22; 59; 26 | 58; 227; 54 | 40; 84; 40 | 0; 0; 0 |
| 25% | 15,147; 14,699; 15,154 | 24; 143; 30 | 56; 918; 62 | 41; 205; 46 | 0; 0; 0 |
| 50% | 29,454; 11,631; 29,388 | 35; 100; 45 | 129; 963; 168 | 73; 264; 73 | 0; 245,853; 0 |
| 100% | 56,744; 7,061; 56,483 | 112; 126; 106 | 276; 395; 293 | 287; 214; 514 | 47,647; 782,896; 0 |

### The core reservation

`CoreReservation` was tuned on loopback ([tail-latency.md](tail-latency.md)). Here the tunnel can preempt the pinned loop, so
it might have hurt. Three releases alternated on each of two groups of 8 servers: f672886, the same with the reservation
disabled, and 7cd064d, which precedes the reservation, the lower priority of spills and the longer warm-up. Each run started an
empty cluster with the same hot event ID, and stepped through 25%, 50% and 100% of the load for 10 s each. All 22 audits
passed, and every run shed requests. "Pinned" is the share of samples, four a second, in which the leader loop's
`Cpus_allowed_list` had one CPU.

| Leader, load | Release | Paid orders/s | Lowest second | Paid p50, ms | Paid p99, ms | Background p99, ms | Requests shed | Leader's steal, cores | Pinned, % |
|---|---|---|---|---|---|---|---|---|---|
| A, 50% | f672886 | 28,953; 29,229; 29,119 | 25,823; 19,558; 24,816 | 67; 54; 77 | 227; 453; 231 | 79; 86; 92 | 0; 0; 0 | 0.27; 0.20; 0.24 | 38; 15; 38 |
| A, 50% | No reservation | 29,066; 29,260; 29,224 | 26,328; 22,860; 20,744 | 49; 79; 53 | 322; 315; 410 | 68; 272; 82 | 0; 0; 0 | 0.22; 0.18; 0.18 | 0 |
| A, 50% | 7cd064d | 29,485; 29,345; 29,093 | 27,472; 24,375; 24,756 | 45; 40; 68 | 185; 240; 266 | 65; 64; 87 | 0; 0; 0 | 0.20; 0.21; 0.18 | 0 |
| A, 100% | f672886 | 26,993; 36,587; 32,763 | 11,011; 5,472; 18,743 | 103; 103; 102 | 557; 528; 651 | 204; 305; 223 | 432,946; 296,217; 349,821 | 0.29; 0.27; 0.28 | 62; 65; 69 |
| A, 100% | No reservation | 33,356; 27,211; 36,747 | 17,008; 3,298; 18,968 | 90; 95; 101 | 561; 598; 598 | 153; 852; 241 | 343,281; 469,313; 293,753 | 0.21; 0.22; 0.18 | 0 |
| A, 100% | 7cd064d | 33,220; 39,497; 21,890 | 11,898; 26,659; 6,615 | 99; 107; 98 | 578; 639; 457 | 200; 508; 200 | 343,929; 254,497; 506,008 | 0.19; 0.18; 0.24 | 0 |
| B, 50% | f672886 | 29,105; 17,248; 5,977 | 22,479; 4,058; 1,323 | 49; 83; 131 | 326; 623; 473 | 138; 175; 334 | 6,009; 166,393; 322,317 | 0.17; 0.27; 0.39 | 20; 36; 31 |
| B, 50% | No reservation | 6,100; 5,458; 19,664 | 742; 410; 6,485 | 119; 89; 81 | 1,122; 426; 391 | 346; 635; 163 | 321,954; 326,021; 132,280 | 0.38; 0.31; 0.30 | 0 |
| B, 50% | 7cd064d | 17,783; 29,578; 2,946 | 5,018; 22,548; 512 | 67; 73; 127 | 356; 410; 489 | 185; 119; 389 | 164,420; 0; 359,455 | 0.26; 0.09; 0.35 | 0 |
| B, 100% | f672886 | 27,017; 3,907; 2,377 | 8,248; 758; 399 | 87; 140; 173 | 557; 549; 573 | 807; 831; 485 | 471,346; 766,182; 869,333 | 0.23; 0.38; 0.39 | 54; 33; 21 |
| B, 100% | No reservation | 1,746; 4,208; 3,993 | 365; 0; 1,454 | 141; 108; 114 | 463; 412; 373 | 1,327; 506; 528 | 873,298; 748,485; 747,260 | 0.38; 0.35; 0.38 | 0 |
| B, 100% | 7cd064d | 23,378; 25,659; 4,654 | 7,599; 15,843; 166 | 84; 95; 144 | 330; 618; 537 | 393; 226; 236 | 497,655; 444,369; 838,100 | 0.19; 0.16; 0.34 | 0 |

The first four runs had two other leaders. At full load they paid 2,278 and 1,720 orders/s with the reservation, and 5,441
and 2,384 without. Such a collapse says little about the reservation, so the event IDs were then changed, to select the fastest
machine of one group in a CPU test (A) and a median one of the other (B).

**The reservation made no measurable difference.** At full load A's mean was 32,100 paid orders/s with it, 32,400 without, and 31,500
at 7cd064d. Runs of one release differ by a factor of 1.35 or more, so a gain or loss of a fifth could be hidden. B's rate follows its steal: 23,000 to
27,000 at 0.23 cores or less, and under 5,000 at 0.34 or more. The runs without the reservation all fell in the second class, so
B does not rank the releases.

- **The pinned loop still does not get a core.** At full load on A it ran for 47 to 52% of the time with the reservation, and
  46 to 51% without. Its wait in the run queue fell from 40 to 42% to 30 to 39%, but steal rose from about 0.20 cores to 0.28.
  The reservation moves only Hotshard's threads, and not the tunnel or the kernel's workers.
- **A's paid p50 at a quarter of the load was higher with it**: 34, 46 and 44 ms against 27, 35 and 34, and 29, 40 and 34 at 7cd064d.
  The loop was pinned in at most 5% of those samples, and steal was higher too. The cause is unknown.
- **The 56,000 of 39f62cd did not recur** with any release. Every leader lost at least 0.16 cores at full load, which is the likely
  cause. A regression between 39f62cd and 7cd064d is not excluded, since 39f62cd did not run on these machines.
- **The warm-up of f672886 took 16 to 56 s** in 128 starts, against its limit of 60 s.

## One-core machines

Two rehearsals on 30 servers, before and after four changes that were not measured separately:

| Change | Evidence before it |
|---|---|
| A generator sleeps until its next call | Its fixed tick of 150 us took 15% of a core that sent nothing |
| Generators run C1 and the serial collector | C2 took up to 19% of their core during a run |
| A client's silence limit follows its recent reply times | Any call slower than 25 ms probed three replicas |
| [Relay intervals follow from one budget](../design/relays.md#one-budget-instead-of-five-settings) | The hot leader flushed its disk 650 times a second |

At 667 calls/s per server, background p99 stayed near 110 ms; the p99 send lag at 83 calls/s fell from about 5 ms to
1.2 ms. A fixed silence limit of 100 ms was tried first, and failed three of the client's failover tests.

## 1,000 machines

Forming the cluster and isolating an event worked at once. Everything that opens a thousand links at a time did not.

- **A probe storm made overload permanent.** Once most calls took over 100 ms, each client probed three replicas of
  each of 786 shards. A generator that scheduled at most 1,800 calls/s, and then none, went on exchanging 4,500 packets a
  second with no idle time. Probes also count as frames, so the one server that was inspected had switched relays on. The
  packets were counted but not decoded, so the probes' share is inferred. A client now spaces its probes once more than 16
  shards are slow, to about 200 a second in all. A token bucket was only reasoned about: routes are polled in a fixed
  order, so the first few would take all tokens. The price is that a failover during such an overload is found later, after
  up to 12 s with 786 slow shards.
- **Consecutive node IDs failed together.** Five neighbors stopped answering, commands to the machine included. Shard n
  is on nodes n to n + 2, so one overloaded node passes its leadership, and its clients' probes, to its neighbors. Whether
  that was the cause is unknown, since their logs were lost.
- **Skewed background traffic is a hot partition on one core.** The most popular of 6,000 events is due 7% of 200,000
  calls/s. During the standard `onsale`, at least nine shards had 3,000 to 10,000 calls queued, and terms of up to 44. Relays need
  pings to be answered within 0.2 s, so they probably cannot switch on at a node that is already saturated. That is not
  fixed; isolating such events beforehand was not tried.
- **Half of the generators never joined.** The coordinator greets them one at a time, and they gave up after 5 s. They
  now wait. While that was repaired by hand, a leftover script undid the isolation of the hot event, which spoiled the
  standard `onsale`.
- **The start time is sent to one generator after another.** In the background run that took 14 s instead of the 4.5 s
  allowed, so the first step is void. `--start-at` avoids it.
- **One client loads only about 21,000 to 40,000 wallets a second into 786 shards**, against 465,000 into 8. Its event
  loop was saturated, at about one call per packet. Not fixed.
- **The tunnel dropped links.** At each wave of new connections, four or five machines lost their links to a hundred peers
  or more, for minutes. Their servers still led their shards, since their neighbors reached them, so they were stopped by
  hand. Hotshard does not notice a leader that only some clients and shards can reach.

The 240 machines then ran the same script with the probe limit. Their last three steps built up 5 s of backlog, and they
drained it and passed the audit. They were not run without the limit, so this does not show that the limit was needed
at that size. Their tail is far worse than that of 30 servers, although four sampled servers were a third idle at 248
calls/s each and a sampled generator two thirds. With a p99 send lag of 38 ms at that rate, a few slow machines are the
likely cause; per-machine latencies were not recorded.
