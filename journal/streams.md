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
| Where to shed | In the client, once a backlog is both old and at a new peak | A limit on age alone refuses a failover's retries and a loader's burst. |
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

## What remains

- An overload is shed 1 to 3.4 s after it begins, since it cannot be told from a burst sooner. Each client decides alone,
  from few calls. The leader sees the sum of all backlogs, and could decide for them.
- A window is at least 2 calls, so thousands of streams can queue more than 25 ms. With half the leader's CPU, clients with
  250 ms timeouts keep 74% of the peak goodput, which fails one check of `scripts/simulate crowd`. The floor is the
  suspected cause. Credit that
  streams get in turns would remove that floor.
- A client's partitions share its credit, so a call to a quiet partition can wait one round for it: 26 ms in
  `BackpressureTest`, against 5 ms in the leader's queue. Separate credit for hot partitions would remove that.
- A leader's `TIMEOUT` is retried with a fresh wait, and thousands of clients have thousands of retry budgets.
- No metric counts the calls that clients refuse. A frame could report that count, as it reports the backlog.
- Latency on one quiet machine was not compared with the old design.
