# One shard's highest rate

## Problem

On three nodes of four cores, `sales` held p99 <= 20 ms up to 375,000 to 524,000 orders/s, and `sellout` up to 0.9 million
decisions/s. The executor saturated only at 600,000 and 1.9 million, beside three mostly idle cores. This entry covers the
work around execution; [call-path.md](../design/call-path.md) and [function-cost.md](function-cost.md) cover execution itself.

Unless stated, a figure is from one unaudited run on 32 shared Intel cores, and a share is of the leader's shard thread in
one profile.

## Decoding on a spare core

The first attempt (a7dd8c2) decoded on the socket's thread. But 64 clients reach the leader through relays, so that thread is
the one that carries replication, and a slow constructor there would delay commits.

`LookaheadDecoder` instead queues a frame as before, and gives it to a decoder thread too. The executor takes the calls that
are ready, and decodes the others itself. It never waits, an idle path has no extra hop, and invalid calls are handled in one
place. Small frames skip the thread, and a node below four cores has none.

7048427d with and without the thread, alternately on 32 AMD cores, for 6 s per run:

| Leader's shard thread, ns per call | Without | With |
|---|---|---|
| `sellout` at 2 million/s | 432; 531; 401 | 367; 332; 359 |
| `sales` at 600,000/s | 1,483; 1,544; 1,500 | 1,526; 1,486; 1,568 |

So **`sales` gains nothing measurable**, although decoding fell from about 6% to 3% of its profile. Decoding is a third of a
rejection's instructions, but loading the other core's objects costs 7 to 9%. The decoder takes 90 to 150 ns per call.

With one limit for all frames, a long queue spent it on its tail, and the executor decoded the head itself: 8% of its time.
With half of a doubled limit kept for the frames being served, that is 4%.

The thread now passes only [arguments and hashes](executor-regressions.md#the-decoder-thread).

## Other work on the shard thread

Each gain is the share that left the profile. All are below the noise of whole runs.

| Change | Share before |
|---|---|
| An append frame is a list of parts, so a batch is no longer copied for each follower (75bf4848) | 2.8% of `sellout`, 2.9% of `sales` |
| The socket's thread indexes a frame's calls (e73c1077) | 4.6% of `sellout`, under 1% of `sales` |
| Wallets are prefetched only while many calls need them (c0370305) | 10% of the first two seconds of `sellout`: one sale made 64 rejections prefetch |
| A block's free runs are measured only when its longest has lost a seat (7048427d; not profiled afterwards) | 10% of the first 0.3 s of `sellout` |

## Replies on another thread

A result must be encoded on the shard thread, for the log and under the function's limits. Appending it and its call ID to the
batch's buffer takes 2 to 4% of `sellout`, and assembling the frames 2%. Socket writes were on another thread already.

a28a9198 made that buffer the hand-off. An answer was a list of slices of it, and the socket's thread built the frame and the
relay's envelope. That took three copies of each reply off the shard thread, which in return allocated a new buffer per batch.

Two clusters took runs of 4 s alternately, with and without only this change:

| Workload | Measure | Without | With |
|---|---|---|---|
| `sellout` at 2 million/s | Leader's shard thread, ns per call | 428; 547; 353; 356 | 357; 365; 365 |
| | Rejections' p99 in the first second, ms | 77; 61; 64; 76 | 87; 92; 92 |
| `sales` at 500,000/s | Leader's shard thread, ns per call | 1,331; 1,331; 1,381 | 1,315; 1,371; 1,412 |
| | p99 in the first second, ms | 8.0; 9.6; 9.0 | 10.4; 9.2; 10.2 |

**It showed no gain, and the next commit removed it.** The CPU times of `sellout` alone would not decide that: their median favors
the change, and their minimum does not. I attribute the two slow runs to the host, which withheld 0.6 to 3.1 CPU seconds per run,
and where one follower's thread took from 0.9 to 2.5 s for equal work. But the first second limits `sellout`, and it was worse in
every pair. The fourth run with the change was cut off by a time limit, and no run was profiled.

## Why the p99 fails before the mean rate saturates

**The core's speed changes.** In one run at 600,000 orders/s, the thread was about 70% busy for 4.5 s, with a p99 of 7 to 11 ms
in each second. Within 0.2 s it became 95% busy, and stayed so, with 19 to 30 ms. The functions' share did not change, and no
checkpoint ran. The likely cause is another load on the host's physical core, which a guest cannot see. Loading any one other
virtual core did not halve the speed of a test loop, so the siblings are not fixed. A step passes only below the capacity of
its slowest few hundred milliseconds.

**`sellout` begins as a sale.** About 36,000 of its first 200,000 attempts buy a seat, at five to ten times the cost of a
rejection. 1% of a step is 0.1 s, so the backlog of those sales must be gone by then. That, and not the steady rate, is the limit.

| Suspect | Finding |
|---|---|
| Young collections | 1 to 2 ms, three or four times a second; up to 4.5 ms with a backlog |
| Checkpoints | 1% of a busy leader, which copies only between batches. In three runs with timers on every loop and disk task, no log write exceeded 12 ms while they ran. |
| Page faults of the shard thread | Below 1% |
| Result spills | 10 to 30% of another core |
| Request IDs in sealed generations | 13% of `sellout`, but only once the backlog exceeds the latency limit. Not changed. |
| Deoptimization at the relays | Their loops stall for 13 to 35 ms in a cluster's first 0.4 s at 2 million/s. Not changed. |
| A stall of 40 to 100 ms in every run's fourth second | **My wrong guess was checkpoints, and then the generator's heap.** Timers showed all generator threads stopping at exactly 3 s, when a client first scans for timeouts. I had shortened the generator's warm-up below that time; its default covers it. |

With wallets on eight two-core nodes, the hot loop also spends 13% on peer sockets, 5% on decoding and 4% on other shards'
replicas, while the second core is nearly idle. That work was not moved, because real two-core machines have no core to spare
([threading.md](../design/threading.md)).

## The search

Four steps that doubled and then bisected could only report a few rates, a quarter or more apart. The search now bisects to 3%.
`sales` and `sellout` grow by 25%: a doubled step overloads the cluster, and leaves its rows to all later steps. Only the first
step is repeated, so a rate does not get several chances to pass.

## Result

Single audited runs of 10 s at ff29c967, which includes the cheaper execution: `bench WORKLOAD --rate N`. The peers ran once, for 8 s,
on the same machine 40 minutes earlier; PostgreSQL was the faster at `sales`, and Redis was not run for `sellout`.

| Workload | Rate | p99, ms | Shard thread busy | Against PostgreSQL |
|---|---|---|---|---|
| `sales` | 719,000 | 9.9 | 70% | 4.0x of 179,000 |
| `sales`, 8 nodes of 2 cores | 380,000 | 9.1 | 77% | 2.1x |
| `sellout` | 2,299,000 | 6.7 for rejections | 51% | 3.9x of 585,000; **5x is missed** |

Higher rates of `sales` were not tried. On another cluster, `sellout` failed at 2.36 million/s with 22.8 ms. At 2.95 million it shed
calls twice, and then kept up for the last six seconds. With a backlog it decided only 2.4 million/s, so the cost of sealed generations
is the next thing to remove.

**Three rounds of d9bbdf1 on the AMD machine did not reproduce these rates.** `sales` passed at 480,000 twice, `sellout` at 1.44
million once, and cross-shard `sales` failed at 304,000 in both finished rounds
([every step](figures-before-0.4.0.md#throughput-against-other-systems)). The third was interrupted in a step near 475,000, which
implies that 380,000 had passed. 8cfc67b had passed 300,000 there in steps of 5 s, so a regression is not excluded.

My mistake was to start searches of three steps near the Intel machine's limits: the repeated first step left only one lower rate.
In four of the five `sales` searches that repeated a rate, the repetition was three to six times slower. Its cause was not traced;
the rows of the earlier step are a suspect.
