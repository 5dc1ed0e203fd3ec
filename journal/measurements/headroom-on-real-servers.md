# The hot leader's headroom on real servers

## Questions

One machine underprices packets and has no steal, so it cannot answer these.

1. How many busy cores and packets does a two-core hot leader need after the changes to the executor, the links and the cycle,
   against `b781a51f` on the same machines? Does it carry 120,000 attempts/s?
2. Do early grants gain over 15% in the paid p99 or in capacity?
3. How much does `hotshard_cpu_speed` differ between machines and over time, and does the default threshold cause useless transfers?

## Method

40 ordinary two-core servers with 120 shards, 23 reserved ones, 8 generators, TLS, 320 hot clients and 16,000 background calls/s.
Traffic crosses a tunnel on the servers' own cores, and processors differ up to twofold. All audits passed. Latencies are paid p50/p99 in ms.

## Results

An experimental build with 17 relays alternated its designs every 3 s on one leader, at 80,000 attempts/s.

| Design | Latency | Leader's cores | Packets/s |
|---|---|---|---|
| Independent timers | 62/170 | 1.39 | 10,300 |
| Links flush at commits | 45/91 | 1.34 | 7,460 |
| The same with longer batches, which was kept | 54/100 | 1.07 | 4,220 |

The next runs had 8 relays. Each ran once, on another leader, so they do not rank the builds. `63a52dd7` ran under a profiler, and lacks the longer batches.

| Build | Attempts/s; seconds | Latency | Errors | One-second p99 after the first backlog |
|---|---|---|---|---|
| `b781a51f` | 80,000; 20 | 177/1,098 | 0 | 85 to 1,745 |
| `63a52dd7` | 80,000; 20 | 46/1,147; the generators lagged by 10.1 | 24,555 | 64 to 124; the skeleton had 47 and 50 |
| `b781a51f` | 120,000; 15 | 147/1,147 | 15,676 | 144 to 987 |
| `63a52dd7` | 120,000; 15 | 204/1,425 | 30,427 | 104 to 132 |

- **The start of a sale sets the p99.** All four runs built a backlog of over a second, which took 5 to 11 s to drain. C2 ran on the leader
  meanwhile, but that was [only one cause](../design/sale-start.md).
- Eight relays were near their limit, at 0.84 cores and 13,700 packets/s. Seventeen took 0.53 cores.
- One hot leader's speed fell from 3,055 to 1,386 under load. It handed over 2.6 s after the start. An idle measurement does not predict steal.
- Ordinary servers made 184 transfers in four minutes, so lightly loaded leaders got a higher threshold. That was not run here.
- In one attempt a machine died just after the first start, and `isolate` wrongly reported that the directory had no leader.

## The start of a sale

**Question.** Which machine builds the first seconds' backlog, and does a second crowd on the same leader build it again? If not, the cause is
compilation or first-touch memory. If so, it is the clients' move to relays. One machine has neither the steal nor the packet costs to show it.

**Method.** `be72cad2` on 14 ordinary two-core servers with 112 shards, 14 reserved ones and 6 generators. A crowd of 80,000 attempts/s came for 12 s,
and again after 25 s. Both audits passed.

| Slow-leader handover | Paid p99 in the first crowd's first seconds | In the second crowd's |
|---|---|---|
| On | 334, 1,171, 230, 104 | 87, 123, 101, 104, on a replica that had never led |
| Off | 250, 179, 102, 107 | 138, 117, 106, 102 |

The leader built no backlog. It used 0.75 cores and 2,500 packets/s. The slow second was one ordinary server's, which had 0.56 cores of steal.
[The causes and their fixes](../design/sale-start.md) have their own entry. A handover 0.4 s after the start showed a
[fault in its confirmation](../design/slow-leaders.md#what-failed).

## 300 servers and 1,000 machines

**Questions.** The smaller clusters had at most 120 wallet shards on 40 servers, no stored history and a twelfth of the background.

1. Do T1, T2, T5, T10 and T11 hold on 300 servers with 400 GB, for three different hot leaders? Does the handover stay quiet there?
2. Does `largest.json` now run on 1,000 machines? The simulator has no tunnel, no steal and no JIT, and the only real attempt collapsed.

The [figures of the 300 servers](../../docs/performance.md#one-event-on-300-servers) are in the manual. What lies behind them:

- **Run A failed because of steal.** Its leader lost a whole core to the hypervisor just before the sale and for its first 4 s. One follower lost 0.45 cores.
  The other was fast, but had handed over while idle 105 s earlier, and so still reported its low speed. `fc2a64bc` corrects that, and has not met the case on real servers.
  In the later seconds, rejections and background calls had nearly the same p99 as paid orders. Four of the 24 generators lost about two cores to steal, which is the likely cause.
- Steal came in bursts, also on idle machines: at one instant, 5 of the 32 reserved ones lost over half of their demand. The isolated shards made nine handovers
  in 22 minutes, none during their own run. Ordinary servers made 140.
- A call took 4.4 to 5.8 us of the leader's process at 80,000 attempts/s, and 3.7 us at 120,000, so much of its cost is per cycle.
- The runs lack the 12 ms cycle of `1853bd63`, which lowered the p99 from 107 to 83 ms on 42 shards.
- The history loaded in 178 s. The divided audits took 7 to 33 s. After a restart of all nodes, the shards were healthy in 42 s and the nodes warm in 151 s.
- The run cost about 380 core-hours, of which 70 were lost to a scenario file with an invalid name. Validate the file on one machine first.

**The 1,000 machines were not run,** because `scripts/simulate scale 1000` does not pass. Its `ScaleTest` takes 42 minutes, and
[still has slow calls](../bugs/network/relays-of-one-row-share-a-lost-hop.md) after the loss of five nodes. Its `ZoneLossTest` took 106 minutes at `be72cad2`, and passed 11 of 12 checks.
The twelfth found gaps of 2,072 ms for the event and 2,299 ms for a wallet shard. That was not traced.
