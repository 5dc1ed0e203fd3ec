# The on-sale on eight two-core servers

The setting is that of `bench/cluster/run-host.sh`: TLS, 320 hot clients, 5,333 background calls/s, four generators, and
data on a loop device. The hot leader was one of three machines, A, B and C, not chosen for their speed. At the same load B's
executor took about a third more CPU time than A's. Speeds also drift from minute to minute. Latencies are in ms.

## Problem

At 1825e50, A paid 46,300 of 57,400 orders/s at a p99 of 1,036, with a profiler attached. Without it, and on the root disk,
it paid 57,200 at 461. The C reference, which has the same messages and syncs but no database, had a p99 of 59 on A and 77
on C, and lost 8.5% of its calls on B.

| Cores, in the profiled run | Leader | A follower | A relay |
|---|---|---|---|
| The replicas' loop | 0.74, and 0.24 waiting for a core | 0.34 | 0.19 |
| The clients' loop | 0.00 | 0.05 | 0.20 |
| The network's tunnel and kernel workers | 0.46 | 0.51 | 0.78 |
| Log threads, and the disk's kernel workers | 0.14 | 0.15 | 0.11 |
| Checkpoints and result spills, on their thread | 0.03 | 0.03 | 0.00 |
| Page prefaulting; compiler; collector | 0.015; 0.013; 0.003 | 0.017; 0.006; below 0.003 | 0; 0.011; below 0.003 |
| All; stolen | 1.43; 0.10 | 1.08; 0.04 | 1.27; 0.14 |
| Packets/s | 4,500 | 4,700 | 13,000 |

The leader's loop took 6.7 us per call: 73% in the executor, 18% in sockets and TLS, 3% for its two other replicas and 2%
for checkpoints. So moving checkpoints off the leader could gain little, and was not built. The surprise was the relays,
which were nearly as busy as the leader. They also lead the wallet shards, so their stalls are in every paid order.

## Constants, switched within a run

An experimental build switched each constant by the wall clock, every 3 to 36 s, in runs of 28 to 100 s. A cell is the
median of the one-second paid p99 values, old / new, for one run. The executor became faster meanwhile, so the rate rose
from 50,000 to 80,000 attempts/s. These runs were not audited. Differences below a tenth are noise, and so is almost any on
the saturated B, whose backlog outlasts a period.

| Change | Paid p99 | Cores | Verdict |
|---|---|---|---|
| Rate-limited answers leave in bursts, at commits | 214 / 168; 91 / 90 | Relays 1.25 / 1.18; 1.23 / 1.15 | Kept |
| Batches up to 12 ms apart, not 8 (14 in the first run) | 234 / 165; 144 / 133; 152 / 116; 100 / 84; B 531 / 318 | Leader 0.04 to 0.09 less, but not on B | Kept; 16 ms gave 92 in the fourth |
| Links flush once per batch, not twice | 136 / 143; 128 / 137; 98 / 84; B 387 / 268 | Leader 0.01 to 0.07 less, and 600 to 1,100 fewer packets/s | Kept |
| The spare follower is deferred for 50 ms, not 20 | 85 / 75; 81 / 80; B 565 / 457; B 918 / 1,520 | Leader 0.01 to 0.05 less | Kept as 8 commit latencies, up to 50 ms |
| A relay answers a client every 0.14 ms, not 0.2 | 147 / 124; 141 / 126; 84 / 95; B 434 / 297 | Relays 0.01 to 0.06 more | 0.15, which 2,000 clients need |
| Every 0.4 ms | 186 / 206; 86 / 99 | Relays 0.1 less | Lost |
| The clients' loop sleeps 1.5 ms between iterations | 187 / 192; 91 / 91 | Relays 0.03 less | No gain |
| The replicas' loop does | 84 / 100 | Leader 1.23 / 1.11 | Lost |
| An interval of 2.5 commit latencies, not 1.5 | 76 / 80; 77 / 83 | Leader 0.08 to 0.11 less | Lost |
| The replicas' loop has a kernel time slice of 5 ms, not 1 | 82 / 77; 81 / 81; B 359 / 750; B 610 / 1,507 | No change | Short slices stay |
| A relay holds its burst for a quarter of an interval | 72 / 68, and 70 for a half | No change | No effect here |
| Early grants, near saturation | 131 / 162; 120 / 135 | Leader up to 0.08 more | |
| Early grants, with a faster executor | 94 / 86; 77 / 65 | Relays 0.04 less | Kept |

The wrong guess was that less CPU time always lowers the tail. Below about 1.25 cores, each added wait costs more than the
stalls that it avoids.

Sequenced links (61a0ed3) and their parent alternated on A, twice each, for 20 s without a warm-up. The last eight seconds'
median p99 was 105 and 90 before, and 115 and 92 after: no difference. The leader's packets fell from 5,500 and 5,900 to
5,100 and 5,300 a second.

The warm-up's scratch cluster stays: `onsale` on A had a paid p99 of 104 with it and 659 with `warmUpMs=0`, in one run
each, 20 minutes apart. Thread priorities and migrating replicas were decided in [threading.md](../design/threading.md).

## Three designs for a slow leader

B remained at or near saturation.

| Design | Result | Verdict |
|---|---|---|
| The idle clients' loop takes the peers' sockets and TLS | A: the executor's loop fell from 0.63 to 0.52 cores, the total rose from 1.22 to 1.24, and the p99 stayed near 80. B: 1.46 became 1.56 cores, and both variants shed calls. | No gain. The change is one line in `NodeLoops.getPeerLoop`. |
| A relay's turn grows with its clients | B's p99 over a run fell from 864 to 293, and its p99.9 from 1,704 to 528. Those are single runs, and other commits lie between them. | Kept. Clients choose relays at random, and with equal turns the largest relay's clients get the whole backlog. |
| A saturated leader hands over to a follower (added in bce234b, removed in 6ef5fef) | B moved after 2 s. The next ten seconds had a p99 of 57 to 72, but the run's was 375. At 200,000 attempts/s, the fast A gave up its leadership too. | Removed. It must happen before the sale, and needs a measure of each machine's speed. |

## Results

`churn` for 30 s on a new cluster, with all kept changes. The reference ran for 30 s before and after each run, and lost no
call. All three runs were valid: they shed nothing, and passed their audits.

| Leader | Paid/s; lowest second | Paid p50; p99 | Reference's p99 | Ratio to its mean | Background p99 | Reference's | Ratio | Leader's cores |
|---|---|---|---|---|---|---|---|---|
| A | 57,431; 55,777 | 34; 70 | 63, 89 | 0.92 | 52 | 46, 47 | 1.12 | 1.14 |
| B | 57,171; 52,709 | 74; 257 | 75, 133 | **2.48** | 74 | 42, 51 | **1.59** | 1.39 |
| C | 57,472; 55,746 | 40; 93 | 50, 84 | 1.39 | 61 | 37, 44 | 1.49 | 1.33 |

| Other runs, one each | Leader | Result |
|---|---|---|
| `onsale` for 8 s, on new nodes | A | Paid p99 104, rejection p99 61, lowest second 78,519 decisions |
| The same | B | 176; 59; 77,724 |
| The same for 4 s, after A's run | C | 172; 97; 77,943. That is 2.6 times the reference's paid p99, against a target of 2. |
| `double-churn` for 12 s | A | 111,399 paid/s (lowest second 108,005) at a p99 of 89; background p99 78; nothing shed |
| `long-overload`, with the peers' sockets on the clients' loop | A | 245,343 decisions/s at 10x, against a peak of 230,806; lowest second 179,624; `HIGH` p99 100; normal after 2 s |
| The same, with two busy loops on the leader, `--rate 40000` and a factor of 20 | C | 110,806 against 89,176; lowest second 55,712; `HIGH` p99 168; no election. **Latency did not become normal**: the leader then answered 32,000 to 91,000 decisions/s, of 68,000 offered. |
| `churn --rate 240000` for 10 s with 8, 320 and 2,000 unbatched clients, not audited | C | 158,000; 195,000; 186,000 decisions/s after the first second |

So the limit of `churn` is between 100,000 and 115,000 paid orders/s on A, about 75,000 on C, and about 58,000 on B.

| Fault at the full `churn` rate | Small cluster | One machine, 64 clients |
|---|---|---|
| Leader killed: gap; queue answered after it | 111; 666 | 33; 240 |
| Leader paused | 222; 717 | 222; 345 |
| Relay killed: the longest gap of one client | 154 and 181 | 54 |
| Relay paused | 432 | 274 |
| Follower killed | 67 | 14 |
| Follower paused | 93 and 94 | 18 |

All of these passed their audits. The leaders had 40,000 to 49,000 calls queued. Two more kills on the small cluster gave
175; 651 with 35,000 queued and 133; **1,444** with 39,000. Those two runs, which also killed the relays, were invalid,
because the generators fell behind. For the paused leader the observer printed that it saw no fault, since the leader answered
again on resuming. Its last answer before that was within 21 ms of the signal.

On one machine, with 200,000 background calls/s, five short runs shared one cluster:

| Run | Result |
|---|---|
| `double-churn` for 6 s | 109,739 paid/s (lowest second 96,406) at a p99 of 176. It shed nothing, but this is the limit. |
| `overload`, with 10 s at 10x | 238,913 decisions/s, 91% of the 263,127 above; lowest second 181,794; `HIGH` p99 44; normal after 1 s |
| `churn --rate 640000` for 4 s with 8, 320 and 2,000 unbatched clients, not audited | 327,000; 252,000; 212,000 decisions/s after the first second: **0.77 and 0.65**, against a target of 0.9. The cause was not examined. |

## The last round, at 8cfc67b

[An earlier page of the manual](scale-before-a1e7bf5d.md#eight-two-core-servers) has its table of `churn`. The paid p99 of `churn` was
80, 54 and 80 on A, B and C, or 1.02 to 1.13 times the reference's. That of `onsale` was 94, 67 and 164.

- **B became the fastest machine**, at 0.78 cores in place of 1.39. The reference's leader fell likewise, from 1.3 to 0.8, so the
  cause is the machine and not the code.
- **Shedding outlasted an overload.** `long-overload` on A (6ef5fef) kept 204,287 decisions/s, with a `HIGH` p99 of 146. In the
  six seconds after its latency fell, clients still refused 889, 655, 698, 141, 80 and 4 calls. Each refusal renews a
  client's second of shedding, and near capacity some call always waits 100 ms. That is the likely cause, and it is not fixed.
- **`churn` over HTTP paid 19,474 orders/s** on A and shed a million calls in 20 s. Nodes reached `maxClientConnections`. It
  was not profiled.

## What remained

[crowds.md](crowds.md) continues from here.

- A machine as slow as B was holds the rate, but not the latency.
- Relays use 1.2 to 1.5 cores, most of it for their clients' packets, and set the background's p99.
- On one machine, many clients lower the peak goodput, and the overload did not last 60 s.
- `churn` did not run for ten minutes here.
- Every client reconnects to a dead node about five times a second. Generators with 80 clients on one thread fell up to
  135 ms behind with two nodes down, probably for that reason. With `--threads 3` they kept up.
