# One cycle for a hot leader's packets

## Problem

On 300 two-core servers the hot leader used 1.38 cores and 8,500 packets/s, and such a machine stalls from 1.1 cores. That is six
packets per relay and batch. Five timers ran independently: the batch, the link flush, the acknowledgement after 10 ms, a relay's hold
of a quarter interval, and its wait for grants. Each added a wait, and each sent its own packet.

## Design

| Part | Rule | What it replaced |
|---|---|---|
| `LoanCycle` | While 32 or more calls park between two flushes, the links flush when a batch commits. New calls execute before granted ones, for at most one cycle. | The link timer of a hot borrower, and its second timer for backlogs |
| `NodeLoop` | The relay code is polled after the replicas and before the flush. | A task in the next iteration, and so a second write |
| `ResponseRound` | Wait for all responses, or for 1.5 times as long as the first half took. | The hold of a quarter interval; the wait of half a relay interval |
| `Uplinks` | A relay's calls and grants wait for each other, for at most 4 ms. A late grant waits for the next round. | Two streams from two threads |
| `AnswerScheduler` | An acknowledgement waits two intervals for a commit, from 10 to 25 ms. | 10 ms, which is less than a batch |
| `BatchPacer` | With 32 or more owners, the interval is 2.5 commit latencies, up to 16 ms, and a contended row does not shorten it. | 1.5 latencies, up to 12 ms |

The batch's timer stays, and is the only clock. So no owner can delay a close.

## Method

One build switched among the variants every 3 s of the wall clock, so all met the same machines. A cell is the median of 5 to 8
one-second windows of one run, and latencies are paid p50/p99 in ms. "Old timers" is that build's imitation of the old code: it already has
the longer acknowledgement delay and lacks the timer for backlogs, so those two changes were not measured by themselves.

## On real machines

40 ordinary two-core servers with 120 shards, an isolated event, 17 relays and 320 clients, at 80,000 attempts/s. The audit passed.

| Variant | Latency | Leader's busy cores; its process | Leader's packets/s | A relay's cores |
|---|---|---|---|---|
| Old timers | 62/170 | 1.39; 0.77 | 10,300 | 0.72 |
| The relays' rounds and the single write alone | 50/102 | 1.38; 0.79 | 9,300 | 0.70 |
| And links flush at commits | 45/91 | 1.34; 0.81 | 7,460 | 0.72 |
| Flush at commits, and late grants wait 12 ms, not 2 | 47/91 | 1.26; 0.78 | 6,270 | 0.68 |
| **Flush at commits, and an interval of 2.5 commit latencies** | 54/100 | 1.07; 0.69 | 4,220 | 0.52 |
| The serial cycle | 63/126 | 1.05; 0.68 | 4,120 | 0.49 |

The product has both the late grants' wait and the longer interval. It gives up 9 ms for a quarter of a core, because the p99 of the 300
servers came from backlogs and not from timers. At 120,000 attempts/s another leader was saturated in every variant, and its backlog
outlasted the 3 s periods, so that run ranks nothing.

## In the emulation

`scripts/benchmark-emulation` on 32 cores: 100 shards of three replicas, 12 nodes, 8 relays, 160 clients, disk tasks of 2 ms. Not audited.

| Variant | Latency | us per call | Writes/s | Packets/s | Batches/s |
|---|---|---|---|---|---|
| Old timers | 36/51 | 5.8 | 2,570 | 7,510 | 121 |
| Links flush at commits | 40/60 | 5.6 | 1,490 | 4,770 | 109 |
| Without the precedence of new calls | 41/58 | 5.7 | 1,520 | 4,810 | 114 |
| With an interval of one commit latency | 34/48 | 6.0 | 2,090 | 5,350 | 183 |
| With 2.5 | 48/73 | 4.4 | 1,020 | 3,420 | 66 |
| The serial cycle | 49/76 | 4.4 | 1,110 | 3,240 | 78 |

It predicted the ratios of packets, and got the order of the latencies wrong: where packets are free, the old timers are fast.

## On one machine

b781a51f and 066b82d6 alternated on a 32-core EPYC host. The second also has other changes to the executor and the disks. No gain is shown.

| Measure | b781a51f | 066b82d6 |
|---|---|---|
| `churn` for 8 s, two audited runs: paid p50/p99 | 10.5/69; 9.4/24 | 11.8/32; 8.5/22 |
| Their background p99 | 20; 17 | 18; 15 |
| Over HTTP, one unaudited run: each second's paid p99 | 60, 32, 31, 26 | 179, 216, 33, 28 |
| 2,000 unbatched clients at 640,000 attempts/s, likewise: thousands of decisions | 163, 186, 189, 166 | 134, 190, 203, 204 |

Three loops on two cores had 7.7/18 in another sandbox. The two-loop run beside it lost 2 to 3 cores to steal, so that comparison is void.

## What failed

- **The serial cycle** (added in be5f17d0, removed in db4a436a) closed the batch when its grants had executed, with no timer. The estimate
  was a cycle of 12 ms and a latency of 31. The cycle took 19 ms, because the loans' round trip, 7 to 9 ms of execution and the commit follow each
  other, and a longer cycle has more to execute. Under overload it also failed `CrowdTest`, with a `HIGH` p99 of up to 406 ms.
- **Flushing acquires as soon as a burst has executed**, within the serial cycle, gave 42/68 for 52/77 in another run, with a third more packets.
- **Fewer relays.** The clients' and owners' packets follow from the interval, so fewer relays only concentrate them. Eight real relays used 0.84
  cores and 13,700 packets/s each at the shorter interval. The count stays the square root of the nodes.

## A slow relay

`SlowRelayMonitor` compares the relays' times from the leader's replies to their next calls. It weighs each by its duration, since a relay
that stalls has few long samples among many short ones. The slowest relay loses its clients and owners at three times the median, and 20 ms above it.
The thresholds are reasoned, and were tested only in the simulator. Clients do not return to a relay that has recovered.

## Where a purchase waits

A variant of `ScaleScenario` had 40 shards, 8 relays, 160 clients and 137,000 calls/s of 3.5 us, with one-way delays and disk steps of 0.4 to 4 ms. It gave 61/97 and 2,100 packets/s,
where real servers with 8 relays had about 60/103 and 2,500. One seed, one second. Cells are mean waits in ms.

| | To the relay | In it | To the leader | Queue | To the flush | Loan | To execute | To the close | Commit | Reply | p50/p99 | Packets/s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **An interval of 16 ms** | 10.5 | 5.4 | 4.3 | 2.2 | 6.8 | 12.3 | 2.5 | 8.7 | 6.2 | 3.6 | 61/97 | 2,080 |
| Its slowest 2% | 19.8 | 12.1 | 4.8 | 4.7 | 12.1 | 19.2 | 3.0 | 11.3 | 7.2 | 3.8 | | |
| Granted calls first, except during a commit | 10.3 | 5.5 | 4.2 | 2.7 | 6.1 | 12.4 | 2.5 | 8.8 | 5.9 | 3.6 | 61/97 | 2,050 |
| Also a close that waits 8 ms for them, and a longer gathering | 11.1 | 7.8 | 3.6 | 2.3 | 7.2 | 12.4 | 1.6 | 8.1 | 6.2 | 3.7 | 62/102 | 2,320 |
| Rounds of twice the median, up to 6 ms | 10.3 | 4.2 | 4.0 | 2.6 | 6.5 | 12.0 | 3.1 | 9.1 | 6.0 | 3.7 | 61/92 | 2,100 |
| A second flush, after the new calls | 9.6 | 7.6 | 3.5 | 1.4 | 3.6 | 10.9 | 1.4 | 7.2 | 6.2 | 3.9 | 55/86 | 3,630 |
| An interval of 12 ms | 8.4 | 6.5 | 3.7 | 0.8 | 6.3 | 12.0 | 1.3 | 6.3 | 5.9 | 3.6 | 54/79 | 2,770 |

I had expected the order of execution to save a cycle. It cannot: a loan, its execution and the commit take 22 ms, which is two cycles of 12 or of 16 ms. A shorter interval is the cheapest way to
buy latency with packets. An interval of 24 ms gave a saturated leader 1% more throughput, since a stream's credit covers only 25 ms. That model has no cost per owner, so it understates the gain.

## The interval on real servers

One build switched variants every 4 s during 100 s of audited `churn`, with 42 owners, 8 reserved relays, 320 clients and light background calls. Cells are medians of 12 one-second windows.

| Variant | Paid p99, and its range | Commit, ms | Leader's busy cores; packets/s | A relay's cores | A generator's cores |
|---|---|---|---|---|---|
| An interval of 16 ms | 107; 89 to 264 | 8.3 | 0.78; 2,300 | 0.46 | 0.86 |
| Rounds of twice the median, up to 7 ms | 105; 87 to 142 | 8.4 | 0.78; 2,220 | 0.47 | 0.87 |
| Also granted calls first, except during a commit | 99; 91 to 228 | 8.0 | 0.79; 2,250 | 0.44 | 0.84 |
| A second flush, after the new calls | 94; 80 to 199 | 7.1 | 0.87; 4,110 | 0.57 | 0.99 |
| **An interval of 12 ms** | 83; 73 to 128 | 6.8 | 0.78; 2,660 | 0.55 | 0.98 |
| An interval of 8 ms | 84; 72 to 184 | 6.5 | 0.91; 3,500 | 0.73 | 1.22 |

Smaller batches also commit sooner, so 12 ms gained more than the model's 18 ms. But a leader with 300 owners and 17 relays pays more for each cycle, and the many shards of a tour share their owners.
So a shard gets 12 ms only if it has reserved relays, borrows for 768 calls per batch, and has an executor that is at most 40% busy. This one was 31% busy, and an earlier leader at about 36% used
1.1 cores. These thresholds are estimates, and the rule itself has run only in the simulator.

## What remains

- A hot shard that is not isolated also lends, and each early grant flushes its links out of phase.
- The precedence of new calls has shown no gain by itself.
- A batch was full at 256 KiB, which shortened the interval from about 100,000 attempts/s on. With 32 or more owners the limit is now 512 KiB. That was not timed by itself.
