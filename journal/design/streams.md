# Streams of calls, with credits

This replaces the overload detector, the grace period and the pacing of refusals in [admission.md](admission.md), and the
per-connection batch interval in [threading.md](threading.md). The fair queue is unchanged but for its quantum.

## Problem

On eight two-core servers with 320 clients, `churn` paid 4,800 of 58,000 orders/s, and the leader handled 110,000
packets/s. Clients sent on timers, and the leader refused the excess itself, so the slower it was, the more packets it got.
The backlog then sat in socket buffers, ahead of priorities and deadlines. A packet costs such a machine as much as tens of
calls, so the budget is about 8,000 packets/s.

## Design

| Question | Choice | Rejected (reasoned only) |
|---|---|---|
| When to send | A busy receiver has one unanswered burst per sender. Bursts to any other overlap at growing intervals. | Always awaiting the answer adds half a round trip for a distant client. |
| When to acknowledge | With the next commit, or after 10 ms. A lone call waits for its reply. | Acknowledging lone calls at a commit doubles an unbatched crowd's packets. |
| How much credit | Per stream and priority: 25 ms times the rate at which it was served while it had calls waiting | Equal shares of one pool starve one heavy sender among thousands of light ones. |
| Its encoding | Relative to the acknowledged frame, and repeated in every answer, so a lost frame leaks none | Increments |
| Where to shed | In the client, once the [leader reports overload](#the-leader-detects-overload) | A limit on age alone refuses a failover's retries and a loader's burst. |
| Time in transit | The sender estimates the receiver's monotonic time from its least delayed answer | The last timestamp alone makes a client's own pause look like transit. |
| A repeated attempt | Keeps its call ID, so either reply completes the call | A table of abandoned IDs |

## Each step, simulated

`scripts/simulate crowd`, seed 1: paid orders/s at 10x load. One simulated call stands for ten. Other parts of the engine
changed between rows, but the model charges a fixed cost per call.

| Step | 8 clients | 320 | 2,000 unbatched | 320 with 250 ms timeouts |
|---|---|---|---|---|
| Before | 14,998 | 157 | 267 | 2 |
| Streams and credits; at most 64 answers per batch interval | 16,961 | 5,768 | 3,040 | 5,070 |
| A backlog lowers the answer rate by up to four times | 17,400 | 12,876 | 8,810 | 10,126 |
| Relays, and a quantum of 32 calls per connection | 17,625 | 19,240 | 18,395 | 15,495 |
| A batch interval of up to 8 ms; more time reserved for a reply | 19,140 | 20,119 | 19,785 | 18,289 |

Self-clocking does not bound packets by itself: 320 clients that each await an answer still send one frame per commit. So
answers have a rate limit, which unlike the old interval delays no commit and no loan. It was never run without one.

## On the eight two-core servers

One run each, with 320 clients and TLS. Both audits passed.

| Build | Load | Paid orders/s | Leader's packets/s |
|---|---|---|---|
| The first step, without relays | `churn` | 13,600 | 68,000 |
| All steps, with that day's executor and loans | `overload`, seconds 2 to 5, at 1x | 55,700 to 60,100, with a p99 of 190 to 310 ms | about 4,600 in the run's busier seconds |
| | Five seconds at 10x | 48,000 to 70,700 | |

At 10x the generators fell behind, by 25 ms at the 99th percentile. Alternating the longest batch interval between 4 and
8 ms on a saturated leader with 8 clients gave 47,300 and 51,500 paid orders/s.

## Wrong guesses

- **An answer budget of two intervals.** One commit for 4,000 connections then took 60 ms to answer. Only a sustained rate
  needs a limit, so 100 ms of unused answers now remain available.
- **A credit from the last period alone.** A turn just after an answer measured almost no wait, and opened the window to
  its maximum. Earlier periods now weigh as much as 6 ms of waiting.
- **Inferring an outage from 500 ms without credit.** One of 2,000 clients waits that long in ordinary overload, so none
  ever shed, and latency passed 8 s. The receiver now says how long it has been serving.
- **One frame per turn.** A stream with little credit sent small frames, got short turns, and so kept little credit.
- **Starting an overload only after a wait of 1 s.** With a timeout of 1 s no call waited that long, and in the run above
  the served ones took nearly all of it. A growing backlog whose calls near their timeouts now starts it too. That fix was
  tested only in simulation.

## The leader detects overload

At first each client decided alone: a backlog at a new peak whose calls had waited 1 s, or that had lasted 3 s. Frames
already reported the backlog, and now also the refusals, so the leader compares their sum with its own recent peak rate.
One limit, 0.6 s of work, gives a steep overload little time and a slight one 3 s. In `BackpressureTest`:

| Client's latency limit, ms | b3c411d, in the leader's queue | Each client decides | The leader decides |
|---|---|---|---|
| Before shedding starts | 600 | 1,100 | 600 |
| Time until it is 200 ms, at 10x; 2x; 1.2x | 1,000 each, or 3,400 with a new leader's grace | 1,500; 2,500; 3,400 | 1,000; 1,000; 3,400 |
| Many partitions overload the shard | 100 | 130 | 100 |
| A quiet partition beside a hot one | 5 | 30 | 5 |
| With timeouts of 500 ms | Half the timeout | Not checked | 250 |

- **The newest calls go first while a client sheds** (adaptive LIFO). In order, every served call had waited almost 100 ms.
- **Quiet partitions have reserve credit**, of one more window. A third credit class was only reasoned about: the sender
  and the receiver would have to agree on which partitions are hot. A relay has no reserve toward the leader.
- **A client's one-time burst is not shed** because of other clients' overload.

`scripts/simulate crowd`, seed 1, with 250 ms timeouts and half the leader's CPU. Each row includes those above.

| Change | Paid/s at 10x | Of that leader's peak | Paid p99 of 320 ordinary clients at 10x |
|---|---|---|---|
| Before | 6,393 | 74% | 1,357 ms |
| The leader decides; newest first | 6,288 | 74% | 879 |
| A window's floor is 1 call, not 2 | 7,685 | 89% | 854 |
| A queue's timeout leaves half the mean reply time; answers in bursts | 8,329 | 95% | 705 |

So the floor was the main cause, as suspected: N streams queue N times the floor beyond the target delay. The check of
`HIGH` calls with 2,000 clients then failed by up to 17 ms, because such a call waits for two rounds of a relay's
answers. A larger floor for `HIGH` credit did not help. A round of 60 ms in place of 100 did, and seeds 1 to 3 pass all checks.

Real machines showed three more defects ([small-cluster.md](../measurements/small-cluster.md)):

- **Five rising samples in a row** rarely occur on a slightly saturated machine, and the p99 reached 3 s. Growth now ends
  only after 300 ms without a new peak.
- **Requiring each client's own backlog to peak too** let some clients shed for all, while the others stayed 2 s behind.
- **Frames of one call are always full**, so unbatched clients sent at once until their first answer. With 2,000 of them at
  240,000 attempts/s, the first second had 2,000 decisions. With exponential backoff until that answer, it had 60,000.

## What remains

- A window is at least one call, so thousands of streams can queue more than 25 ms.
- Windows are wide when an overload begins, and the calls that they admit are not shed. A relay's queue has no LIFO.
- A leader's `TIMEOUT` is retried with a fresh wait, and thousands of clients have thousands of retry budgets.
- Under lasting overload the paid p99 on real machines is 350 to 650 ms, against 100 ms for `HIGH` calls. Where those
  calls wait was not measured.
- A crowd of 2,000 clients that starts at three times the sale's rate still loses half of its first second.
