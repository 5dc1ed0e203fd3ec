# The end of an overload, many clients, and a failover's backlog

Four targets were still missed after [small-cluster.md](small-cluster.md). "One machine" is the 8 nodes of `scripts/benchmark`
with 500,000 fans, unless more are named. Every figure is one run, and latencies are in ms.

## Shedding outlasted the overload

Each refusal renewed two timers: the client's second of shedding, and the leader's half second of overload. A stall of over
100 ms causes refusals, so a machine that stalls once a second never left either state.

Both now end when the backlog has drained, as in CoDel, and the client's timer is gone. A threshold for the share of refused
calls was only reasoned about: one stall refuses a fifth of a period's calls, as much as a real overload of 1.25 times.

| Calls refused after the overload | Before | After |
|---|---|---|
| `BackpressureTest`, five stalls of 200 ms: 16 clients; one client that detected the overload itself | 22,215; 1,465 | 0; 0 |
| Eight two-core servers, after the first second | 2,467 in 6 s | 0, with two busy loops on the leader |

### A slowed leader still recovers late

That run had 15 s of overload. These had 60 s, and passed their audits. The slowed leaders had two busy loops, and half the usual rate
before and after.

| Decisions/s | Peak | At 10x; lowest second | `HIGH` p99 | Recovery |
|---|---|---|---|---|
| One machine, 2,000,000 fans | 332,326 | 362,308; 268,058 | 37 | 1 s |
| Slowed: the executor kept 0.82 cores | 199,591 | 287,958; 182,130 | 52 | **4 s**; the last refusal came in the second second |
| Eight two-core servers | 261,028 | 262,864; 204,434 | 115 | 1 s |
| Slowed: it kept 0.33 cores | 67,864 | 80,430; 50,711 | **281** | **None in 7 s**: 29,000 to 56,000 of 69,000 offered |

Both slowed leaders lost capacity just when the overload ended, which the simulator does not show. On the small one, the hot replica's
background thread then rose from 0.02 to 0.19 cores for about ten seconds, and disk reads rose while writes did not.

The likely cause is the generator's retries of calls with unknown outcomes. They are shed like any call, so their request IDs grow old, and they
all get through at the end. Each needs a lookup on disk, and together they start the Bloom filter of
[request-results.md](../design/request-results.md). This was not profiled, and no remedy was tried. The next two are to build that filter only after
old IDs have lasted some seconds, and to restore [nice 10](#thread-priorities), which was not compared in this state.

## Clients that do not cooperate

The simulator had 2,000 unbatched clients, and 320 that retry after 250 ms, but not both in one crowd. That crowd lost up to a
quarter of its goodput to replies that came too late. `scripts/simulate crowd`, seed 1, in paid orders/s at 10x:

| Change | Leader with a peak of 17,101 | Slowed leader, with about 8,750 |
|---|---|---|
| None | 14,852 | 6,644 |
| A relay refuses calls with less than 50 ms left | 16,522 | 7,221 |
| A queue's timeout leaves the whole mean reply time, not half | 17,889 | 7,155 |
| A relay's frame has the mean timeout of its calls, not the longest | 18,047 | 6,763 |
| The last two, in two builds | 19,428; 18,865 | 8,433; 7,828 |
| Both, but only once the leader reports overload | 17,968 | 7,493 |
| The mean only then; or only while the leader is busy | 18,427; 18,519 | 7,526; 7,470 |
| **The mean, and 1.5 reply times, the margin that a backlog already used** | 18,991 | 8,405 |

Differences of 5% are noise. Seeds 1 to 3 now keep 96, 105 and 93% of the slowed peak. The price of the mean is that other clients'
short timeouts can cost a call a retry, if the leader's queue is longer than they are.

## Goodput with many clients

`churn --rate 640000` had given 327,000, 252,000 and 212,000 decisions/s with 8, 320 and 2,000 unbatched clients. It now gave
276,000, 288,000 and 266,000, with 113,000, 115,000 and 106,000 paid orders/s. The leader's loop was 99 to 100% busy in all
three, and no relay's client loop exceeded 40%. The old runs were not repeated, so two causes are only likely:

- Every refused or slow call took the monitor of one log in the generator. That was a fifth of its threads' time in a profile of
  another workload. An omitted warning now takes no lock.
- Above about 130,000 paid orders/s, the 60,000 seats sell out before their refunds arrive, and rejections are cheap. Single seconds
  of one run then range from 270,000 to 700,000 decisions. Compare paid orders too.

## The backlog of a failover

`churn --fault pause --queue 40000`, with the replies counted per 25 ms by the age of their calls. The guesses had been cold code,
cold predictions and the growth of credit. A new leader had 6 to 8 deoptimizations in its first 0.7 s, and answered up to 700,000
calls/s once it had its thread to itself. There were two other causes.

- **The oldest calls were served last.** Those that the old leader had queued rejoined the end of their clients' backlogs, so nearly
  as many newer calls preceded them. A client now repeats lost attempts first.
- **The new leader shared its thread** with the shard that its node already led, for 132 and 268 ms in two runs. It now measures its
  load after 50 ms, and the other shard reacts without waiting for its own timer.

| Design | Queue answered after the gap |
|---|---|
| Before: two pauses; a partition | 412, 363; 337 |
| Lost attempts first | 210 |
| A relay also returns its queued calls when the leader changes | 402, in the run with the late handover. The order was no better, so it was dropped. |
| **Lost attempts first, and the early handover**, with 2,000,000 fans: a pause; a partition | 243; 241 |

| Longest gap of one client, on one machine | Killed | Paused |
|---|---|---|
| A relay | 54 | 313 |
| A follower | 18 | 19 |

All these runs passed their audits.

## Thread priorities

A script switched both mechanisms from outside, every 3 and 6 s of one `churn`. Cells are medians of the one-second p99, off / on.

| Mechanism | Eight two-core servers, 48 s: paid; background | One machine, 24 s |
|---|---|---|
| Kernel time slices of 0.1 to 1 ms | 81 / 87; 63 / 68 | 7.1 / 7.0; 5.9 / 5.2 |
| Checkpoints and spills at nice 10 | 85 / 83; 66 / 62 | 6.8 / 7.0; 5.2 / 5.6 |

That is noise, as it was in [threading.md](../design/threading.md), and the earlier gain on one machine has gone. Both are
removed. Replicas had already stopped moving between loops. The warm-up's scratch cluster stays, with its low priority: see
[small-cluster.md](small-cluster.md) and the alternating runs in [warm-up.md](../design/warm-up.md).

## What remains

- `onsale` on restarted two-core servers has a paid p99 of 118 to 135, or 1.8 to 2.1 times the reference's. Its first second was not examined.
- The audit of ten minutes, with 85 million answers, had not finished after 4.5 minutes. The machine's load was 1.3 of 8 cores. It was [probably just slow](../bugs/tests/unfinished-audits.md).
