# Overload, and a failover with a backlog

"Steady" figures are from 8 nodes of 2 cores on a host that gives them priority, with the standard background, 500,000
fans and no audit. Its speed still varied by 1.6x between runs. "Shared" figures are single runs on 4 nodes of 2 cores
that builds also used.

## Paid orders collapsed under overload

At 10x load, some seconds had 1,400 paid orders, and latency stayed high for 3 to over 5 s afterwards. The first guess was
the cost of refusals and retries. It was wrong: refusing 550,000 calls/s takes 3% of the executor's thread, and
queueing them 3% more. The client's retry policy is unchanged. There were two other causes.

- **Refunds were queued and shed with the attempts.** Their seats stayed sold, so the executor produced `SOLD_OUT` at
  200,000/s, and the shed refunds returned after the overload. `refundOrder` now has `HIGH` priority.
- **A new leader's 3 s of grace had no limit of delay.** The queue reached the clients' timeout of 1 s, so purchases
  executed just as their clients gave up. The grace now ends when a call in a growing queue has used half of its timeout.

The two were changed together, so their separate gains are unknown. Steady, in the order of the runs, each on one cluster:

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| `churn --rate 100000 --duration 5`, mean paid/s | 42,300 | 46,500 | 69,200 | 64,100 | 61,500 | 55,000 |
| `overload --rate 50000 --duration 9`, mean paid/s at 10x | 40,800 | 50,900 | 51,700 | 69,500 | 58,900 | 53,700 |
| Its lowest second | 38,900 | 48,700 | 42,400 | 62,200 | 53,200 | 51,500 |
| Seconds until latency is normal | 2 | 1 | 1 | 1 | 1 | 1 |

Run 3 is at 75% of its peak, and run 1 is invalid because the generator fell behind. A slightly saturated `churn` still
queues for up to 3 s and then sheds the excess at once. That is the price of the grace, which serves an on-sale's slow start.

## Where a failover's time goes

One shared run with 40,000 queued, by timestamps in the nodes:

| From the kill | Event |
|---|---|
| 67 ms | The followers see the connection close |
| 81 ms | A follower is elected |
| 84 ms | It serves |
| 108 ms | A client has the first paid order |
| 418 ms | The queue is answered |

**The kernel frees a killed process's memory before it closes its sockets.** In a test program, 290 MB of small pages
took 32 to 47 ms, and 620 MB of huge pages 5 to 9 ms. A node has 250 to 330 MB of small pages. Result generations were
misaligned and so half in small pages; they are now aligned, but the page that is touched first stays small until the
kernel collapses it. The gain is below the noise. Trimming the native heap would free 55 MB more, and was not built.

**New refunds overtook the backlog**, once they had priority: about 90,000 calls were answered before the 40,000 were. A
new leader now ignores priorities for 0.5 s. The queue took 649 ms before and 310 ms after (shared, one run each, and the
machine was faster in the second).

**The new leader shared its thread** with the shard that its node already led. Such a shard now hands its leadership
away. Steady, alternating, `churn --rate 50000 --duration 7 --fault kill --fault-at 2 --queue 40000`:

| | Without | With |
|---|---|---|
| Queue answered after the gap, ms | 1,018; 461; 784 | 316; 425; 326 |
| Paid p99 in the third second after the kill, ms | 1,220; 815; 1,105 | 114; 132; 29 |
| Gap, ms | 373; 65; 75 | 184; 62; 84 |

The host withheld much CPU time in the first pair. At first the shard came straight back: overloaded on its new node, it
logged few batches, and so counted as quiet. Quiet now also means few bytes. Sharing is the likely cause of a slow new
leader on real machines too, since a local profile showed under 90 ms of compilation per second; that was not repeated there.

**The gap grew to 124 to 301 ms once refunds had priority.** The guesses had been the clients' pacing, the first loans and
the other shard's handover. A trace of the new leader's replies showed none of them: a client sent its high-priority calls
first, so each connection's queue began with its refunds, and about 10,000 calls preceded the first paid order. Ignoring
priorities on the leader could not undo that order. A client now repeats a lost attempt before any later call (b70bde0).

| Steady, alternating, `churn --rate 50000 --duration 5 --fault kill --fault-at 2 --queue 40000` | Gap, ms |
|---|---|
| 7cd064d | 239; 171; 124 |
| 0196fd9, which also has the changes of [tail-latency.md](tail-latency.md) and a longer warm-up | 67; 74; 84 |

On the shared machine, the client's change with the spare generation and a periodic trim of the native heap took one run
from 155 to 106 ms. About 40 ms of the gap pass before the sockets close. The trim returns 67 of 270 MB of small pages, but
shortened that only from 42 to 39 ms. A thread without file descriptors that exits last, and so frees the memory after the
sockets have closed, was only reasoned about: a thread in `fdatasync` would often exit after it.

## Arrival order in a backlog: built and removed

After a restart of all nodes, one on-sale sold 0.49 of its orders across shards, where two thirds were expected. The
executor passes through a backlog within one loan's round trip, and on 2 cores the shards began to serve up to 1.7 s apart.
Meanwhile the fans with local wallets take the last seats.

Commit 78dc87e deferred such a purchase until the fastest lender had caught up with its position, which gave equal shares in
simulation. To cover a restart it had to wait up to 2 s for lenders that were down, and a hot shard must never wait for
another. No design can give both, so it was removed. Merely exempting the restart from the test was weaker, and was withdrawn.

The test then failed again on 2 cores, with 0.45. There were two causes.

- **Loans resumed 127 to 427 ms after their lender served**, in simulated time. A link resent its messages when the other
  shard's node or term changed, but not when it first heard that shard. After a full restart, the expected node is usually
  the one that wins, so acquires from before its election waited for a timer. They are now resent at once.
- **Shards began to serve 0.9 and 2.2 s apart** in two logged restarts. Four cold JVMs shared the 2 cores, and in the second
  case elections timed out. While that lasts, the hot shard must sell to local wallets, so no fraction is guaranteed.

With only the first cause fixed, that run still gave 0.44. So for that restart the fraction was the wrong assertion, and it is replaced. `RestartScenarioTest` bounds, in simulated time,
how far apart shards start and how soon loans resume; it found the first cause. A second sale on the restarted processes must
have a fraction above 0.6. The other faults keep the original assertion.

An independent review planted twelve defects, and the first version of that test missed most of them. With the four tests
of 99b47bd, it misses only a longer stagger between candidates. One gap remains against the old assertion: a transient delay
in the real server's start or reconnection has no bound, since that would be a timed test.

## What fuzzing found

- A client could name a node twice in a relay path. The reply then circulated between two relays for ever.
- A relay applied the start of a malformed frame, and passed any inner frame to a shard.
- An agent adopted a cluster state whose records did not fit together.

Reading the code showed that a leader applied the header and the first messages of a malformed link frame. All four now
refuse the whole frame.
