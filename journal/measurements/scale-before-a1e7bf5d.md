# Rented machines before a1e7bf5d

On eight rented two-core servers, Hotshard **holds the `churn` rate, at about the latency of a reference without a database**.
A slow hot leader misses that latency, and so do the larger clusters. Every audit that could be made passed.
All figures are of commits before the release a1e7bf5d.

| Cluster | Outcome |
|---|---|
| [8 two-core servers](#eight-two-core-servers) | Carries `onsale` and `churn` with nothing shed: 57,500 paid orders/s at a p99 of 54 to 80 ms, or 586 ms over HTTP. Audited. Over ten minutes, without an audit, the p99 was 96 ms. |
| [41 two-core servers, 35 GB](#the-full-scenario-on-41-servers) | Holds the full hot rate through a power loss and three other faults, with nothing shed. Paid p99 110 ms, 2.65 times the reference's. Audited. |
| [180 one-core servers](#180-one-core-servers) | Per server, 44 to 60% of the background goodput of 30 servers, not audited. `churn` pays 48,000 to 57,000 orders/s at a p99 of 1 s, audited. |
| [300 two-core servers, 400 GB](first-large-runs.md#300-servers-and-400-gb), an earlier version | Carried `onsale` for ten minutes, and `churn` with faults at a quarter of the rate. Audited. |
| [1,000 one-core machines](first-large-runs.md#one-core-machines), an earlier version | Collapsed under the standard `onsale`. **Not audited.** |

## The machines

They have 4 GiB a core, and processor speeds can differ by a factor of 2 between machines and vary between runs. Their
network is a tunnel that runs on their own cores, with an idle round trip of 2 ms. A loaded server spends about twice as
much CPU time on the tunnel and the kernel's network and disk workers as in Hotshard's event loops. The hypervisor
withholds up to half of a busy core. Better machines were not tried, so these runs do not show that Hotshard would meet
the targets on them. TLS, fsync, checkpoints and three replicas were on in every run.

## Eight two-core servers

Default settings, 320 hot clients, 5,333 background calls/s, four 4-core generators and no `isolate`. A, B and C are three
hot leaders, not chosen for their speed. Latencies are in ms.

The *reference* is a C program with the same messages, syncs and load, but no database. It is not in this repository. It
ran on the same machines and leader before and after each `churn`, and lost no call. Ratios are to the mean of its two p99s.

These runs are of 8cfc67b, for 30 s each on a new cluster. All three are [valid](../../bench/README.md#a-valid-run): they shed
nothing, and passed their audits.

| `churn` | Target | A | B | C | Result |
|---|---|---|---|---|---|
| Paid orders/s | | 57,466 | 57,536 | 57,471 | |
| In the lowest second | 50,000 | 55,538 | 56,492 | 55,207 | met |
| Paid p50; p99 | | 33; 80 | 28; 54 | 38; 80 | |
| The reference's p99 | | 70, 84 | 42, 63 | 50, 91 | |
| Ratio | 1.5 | 1.04 | 1.02 | 1.13 | met |
| Background p99 | | 50 | 45 | 47 | |
| The reference's | | 48, 36 | 32, 41 | 32, 40 | |
| Ratio | 1.5 | 1.18 | 1.23 | 1.30 | met |
| Leader's cores; packets/s | | 1.21; 7,500 | 0.78; 10,800 | 1.36; 6,200 | |

**The latency depends on the leader's machine, whose speed changes.** Half an hour earlier, on nearly the same code, B needed
1.39 cores. It held the rate, but missed both latency targets: its paid p99 was 257, a ratio of 2.48, and the background's
ratio was 1.59. A and C met both, with paid ratios of 0.92 and 1.39. No run reached the goal of 25 ms.

**Ten minutes of `churn`** at ff29c967+ paid 57,434 orders/s, and 54,988 in the lowest second, with nothing shed. The paid p99 was 96
and the background's 66. The reference had 68 and 178, and 44 and 168, so the ratios are 0.78 and 0.62, or 1.40 and 1.49 to its better
run. The data was on the root disk, not on a loop device. **This run's audit did not finish** before the machines were returned.

Commit ff29c967+ is ff29c967 with an earlier version of 369964d8. Its runs used three other sets of machines, and three threads per generator.
Each `onsale` lasted 15 s, on nodes that were restarted after loading, and passed its audit.

| `onsale` at ff29c967+ | Target | D | E | F | Result |
|---|---|---|---|---|---|
| Decisions in the lowest second | 50,000 | 76,561 | 77,356 | 78,327 | met |
| The reference's paid p99 | | It lost calls | 67, 63 | 67, 63 | |
| Paid p99 from the first request; ratio | 2 | 132; void | 118; 1.82 | 135; 2.09 | **missed on F** |
| Rejection p99; ratio to the reference's paid p99 | 1.5 | 53; void | 60; 0.93 | 65; 1.01 | met on E and F |

On similar machines, the release b3c411d paid 3,200 and
7,200 orders/s in `churn`, and had a paid p99 of 1.9 to 3.7 s in `onsale`.

### More load, and more clients

Each row is one run, audited unless it says otherwise. Commit 27f26a5+ is 27f26a5 with the changes of d95b38f and eae3256.

| Run | Commit, leader | Figures | Result |
|---|---|---|---|
| `double-churn`, 12 s | 27f26a5+, A | 111,399 paid orders/s at a p99 of 89; lowest second 108,005; nothing shed | Goal of 100,000 met on A. C's limit was about 75,000. |
| `long-overload`: 60 s at 10x | ff29c967+ | 262,864 decisions/s, against a peak of 261,028; lowest second 204,434; `HIGH` p99 115; normal after 1 s | Met. An unaudited run recovered in 2 s. |
| The same load between phases at half the usual rate, with two busy loops on the leader | ff29c967+ | 80,430, against 67,864; lowest second 50,711; `HIGH` p99 281 | Goodput met. **`HIGH` and recovery missed:** the executor had a third of a core, and [did not hold half the rate afterwards](crowds.md#a-slowed-leader-still-recovers-late). |
| `churn --rate 240000` with 8, 320 and 2,000 unbatched clients; 10 s each, not audited | 954a641, C | 158,000; 195,000; 186,000 decisions/s after the first second | 1.23 and 1.18 times the goodput of 8 clients; the target is 0.9 |
| `churn --set client.hotCallsUseHttp=true`, 20 s | ff29c967+ | 56,815 paid orders/s at a p50 of 113 and a p99 of 586; nothing shed | The first second paid only 28,498, and its backlog sets the p99. The median second's p99 was about 205. |

### Faults at the full `churn` rate

One audited run each. A leader's gap is that of all paid orders, and any other is the longest of one client.

| Fault | Commit | Gap | Target | Queued calls; answered after the gap (target 1,000) |
|---|---|---|---|---|
| Leader killed | ff29c967+ | 124 | 200 | 44,389; 597 |
| Leader paused | 954a641 | 222 | 600 | 45,306; 717 |
| Relay killed | ff29c967+ | 122 | 200 | |
| Relay paused | 954a641 | 432 | 600 | |
| Follower killed | 6ef5fef | 67 | 200 | |
| Follower paused | 954a641 | 94 | 600 | |

### PostgreSQL and Redis

Each was offered 80,000 purchases/s for 15 s, once, without background calls. A [peer](../../bench/peers/README.md#on-separate-machines)
had three of the servers, no TLS and a simpler purchase. Hotshard (27f26a5+) had all eight, with 87% of the wallets on other
shards. The leader was A, but C for PostgreSQL with 320 connections.

| Results/s; p99 | `sales`, 320 connections | `sales`, 8 (Redis) or 12 connections | `sellout`, 320 connections |
|---|---|---|---|
| Hotshard | 79,919; 45 | | 79,771; 35 for rejections, 47 paid |
| Redis 8.8 | 79,109; 407 | 79,742; 167 | 79,753; 123 |
| PostgreSQL 18.6, batched | 14,589; 17,441 | 29,884; 10,016 | 49,653; 19,435 |

## The full scenario on 41 servers

One run of [`full.json`](../../bench/cluster/README.md) at deddf70 with default settings: 24 ordinary and 17 reserved two-core servers, 8 four-core
generators, 320 hot clients, isolated events, 35 GB and 17,518 background calls/s. All three audits passed, and `onsale` and
`churn` shed nothing. The reference ran for 30 s before and after both, beside the idle nodes. Latencies are in ms.

![Paid orders and p99 latencies in each second of churn, through four faults](failover.svg)

| Measure | Figure | Target | Result |
|---|---|---|---|
| `onsale`, ten minutes: decisions in the lowest second | 78,255 | 50,000 | met |
| Paid p99; ratio to the reference's 40 and 42 | 330; 8.1 | 2 | **missed** |
| Rejection p99; ratio | 42; 1.03 | 1.5 | met |
| `churn`, two minutes: paid orders in 95% of the seconds | 56,275 | 50,000 | met |
| Paid p50; p99; ratio to the reference's 42 and 41 | 46; 110; 2.65 | 1.5 | **missed** |
| Background p99; ratio to the reference's 24 and 23 | 32; 1.38 | 1.5 | met |
| Power loss of the hot leader: gap between paid orders | 277 | 600 | met |
| Its 41,686 queued calls answered after the gap | 1,372 | 1,000 | **missed** |
| Killed relay: longest gap of one client | 216 | 200 | **missed** |
| Paused wallet leader, and destroyed server: likewise | 94 | 600 | met |
| From the loss of that server until all shards are healthy | 64 s | | |
| 20 s at ten times the rate: decisions/s; share of the peak | 199,837; 92% | 90% | met |
| Lowest second; `HIGH` p99; recovery | 75%; 143; 2 s | 50%; 250; 2 s | met |
| Restart of all nodes, with 4.4 GB on each ordinary one: until healthy; until warm | 35 s; 96 s | | |

- Clients have since started a sale at their relay. In a 3 s `onsale` on 27 servers, that lowered the paid p99 from 291 to 98,
  in one run each and without a reference.
- The hot leader's machine uses about 1.4 cores in `churn`, where its host starts to stall it.
- SIGSTOP froze the leader when the queue was reached, and its power was cut 2 s later. The destroyed server was frozen first too.
  Reserved servers kept their data on a loop device, and the others on the root disk.

## 180 one-core servers

Commit bfd1404 with default settings and added frame counters. The 30 servers had 4 four-core generators and 8 clients, and
the 180 had 18 and 36. Both ran at the same time. **Scaling misses its target: 44 to 60%, against 80%.**

```sh
# Each generator runs: bin/hotshard bench-generator --coordinator HOST:7399 --threads 2
bin/hotshard bench bench/cluster/workloads/saturation.json --servers 180 --generators 18 --listen 0.0.0.0:7399
```

That offers uniform background calls in steps of 3 or 4 s, from 254 to 12,000 a second per server, and then 254 again.
Calls time out after 3 s. The first of each cluster's three runs was its first at such rates.

| Three runs each | 30 servers | 180 servers |
|---|---|---|
| Results/s per server in the best step | 10,888; 11,400; 11,727 | 4,788; 6,661; 7,012 |
| Ratio | | **44%; 58%; 60%** |
| At 254 calls/s: p99 of the worst of the first 4 s, ms | 87; 55; 67 | 95; 60; 69 |
| At 1,000 calls/s, likewise | 148; 118; 121 | 679; 248; 255 |
| From the end of the overload until p99 <= 100 ms | 1 s in all | over 9 s; 6 s; 7 s |
| Audits | passed | **not completed** |

The 30 servers were only just saturated, so the ratios are upper bounds for these generators. But at the highest step the
generators of the 180 were nearly saturated too. A saturated server spends a quarter of its core in Hotshard, and most of
the rest on packets, whose number grows with its clients and peers. An earlier run of such steps on 180 servers passed its audit.

| With 16 reserved two-core servers | Leader A | Leader B |
|---|---|---|
| `churn` for 15 s, isolated, with 320 clients, 1 million fans and 45,720 uniform background calls/s: paid orders/s | 56,804 | 48,469 |
| Lowest second | 42,354 | 24,692 |
| Paid p50; p99, ms | 104; 971 | 181; 1,139 |
| Background p99, ms | 179, while the nodes were still connecting | 62 |
| Calls shed or unanswered | 0 | 143,460 |

Both passed their audits, and **miss the latency target**: on two earlier sets of machines the reference's paid p99 was 68 ms, and its
background p99 51 and 59. The leader's thread ran for 56 to 60% of the time, and waited for a core for most of the rest.
At ea2cc6f, no order was paid for 157 ms after a crash of the leader.

One client loaded the 2 million wallets of `onsale` into **800 shards in 12.6 s** (target 20 s). That is one run on these 180
servers, after `init --shards 800 --set warmUpMs=0`.

## Commands

[Scenarios](../../bench/cluster/README.md) has the full command. The 41 servers ran `bench/cluster/full.json`. The runs on eight servers were
started step by step, with the options below; `bench/cluster/small.json` has the same load, but has not run on real machines.

```sh
bin/hotshard bench churn --connections 320 --background-rate 5333 --generators 4 --listen 0.0.0.0:7399
bin/hotshard bench-plot output/churn-report.json --mark '30.4=Leader loses power' --mark '50=Relay killed' \
    --mark 65=Pause --mark 75=Destroyed >failover.svg
```
