# Where a paid order's time goes

## Problem

At 1825e50, `churn` on one machine had a paid p50 of 15 ms and a p99 of 111, with seconds above 150. A skeleton with the same
messages gets 4 and 7. Even a lightly loaded shard had a p99 of 16 ms.

## Method

Temporary timers kept a histogram per stage and second, and logged every step above 6 ms. Variants alternated every 2 s
of one run, so that all met the same host. These runs were not audited. There were two kinds of virtual machine, both with
32 cores and one disk: **A** (Xeon), where a log's fsync takes 0.25 ms under this load, and **B** (EPYC), where it takes 0.56
and the same sockets take almost twice the CPU time. Latencies are p50 / p99 in ms.

| Stage, on A | Hot shard | Other shards |
|---|---|---|
| Batch interval | 2.5 / 6.0 | 1.1 / 2.2 |
| Commit | 1.8 / 5.0 | 0.56 / 2.8 |
| of which the fsync | 0.41 / 3.3 | 0.28 / 2.2 |
| of which the wait for the loop to see that | 0.31 / 1.9 | 0.02 / 0.6 |
| From arrival to release | 6.0 / 22 | 1.4 / 8.1 |
| The loop's share of a core | 93% | 53 to 62% |

**The wrong guess was a long pause.** No step of the hot node took over 11 ms. Its loop was so nearly saturated that any
small delay left a backlog for hundreds of milliseconds. Most of that was cured by a cheaper executor and by early grants.
At 45,000 attempts/s, the old code already had 5.0 / 10.

The median is about four batch intervals: one each at the client and the relay, one for the loan, and one for the batch and
its commit. The interval follows the commit latency, so whatever delays a commit counts six times.

## The loop

With two loops, peers' sockets share the executor's thread. A frame that was written before a slice left only after it,
although the code meant to send it first. So did a follower's acknowledgement, after the batch that it applied.

| On A, 45,000 attempts/s, 4 s each, cumulative | Hot commit p50 | Paid |
|---|---|---|
| Before | 0.75 | 5.0 / 10.0 |
| A follower returns to the loop before it applies | 0.62 | 5.0 / 14.2 |
| Slices of 0.2 ms, not 2 | 0.62 | 4.5 / 10.0 |
| An empty slice after a release | 0.56 | 4.5 / 8.1 |

The p99 of so short a window is mostly noise. A fixed short slice had failed before ([threading.md](../design/threading.md)), and 0.5 ms
gained nothing on the saturated loop here. `SliceTimer` therefore gives a backlog four times as long as the rest of the iteration took.

## The disk

The device serves one request at a time, so each large one delays the fsyncs of all 24 logs.

| Cause | Evidence | Change |
|---|---|---|
| Logs of equal rates filled their next segments with zeros at the same moment | Cross-shard `sales`: every fsync took 6 to 11 ms for 0.1 s, and that second's p99 was 36 ms, against 8 | Zeros are written at twice the log's own rate |
| A deletion discards its blocks synchronously, at 0.27 ms per MiB | A step of 32 MiB took 9.7 ms, and so did the commits of three nodes | Steps of 2 MiB, for segments too |
| Result files grew by 2 MiB | In a block trace, the 10 longest stalls, of 2.3 to 4.0 ms, waited for one | 512 KiB. On B, 10.0 / 24 became 8.9 / 20. |
| Groups above 32 KiB ended prewriting, so the hot log extended its files | On B its fsync took 0.95 ms, and the others' 0.56 | A limit of 128 KiB. Without any limit it took 0.62 ms, in another run. |

Steps of 128 KiB for zeros and results gave 8.9 / 18 against 8.9 / 20 in one run, and 7.1 / 13 against 6.6 / 12 in another. They
need four times the fsyncs, and were not kept. Direct I/O with `O_DSYNC` shortened a contended sync from 0.24 to 0.16 ms in a C
program. That does not pay for mixing direct writes with cached reads.

## Relays

A relay sent its burst when the leader's answer came, and then answered its clients. Their next calls just missed that burst.
It now waits a quarter of the interval, which adds no packet.

| On B, 12 s each | No wait | **A quarter** | Half |
|---|---|---|---|
| Paid p50; p90 | 10.0; 15.2 | 8.9; 14.2 | 11.0; 15.2 |

In separate runs, the median wait in a relay was 1.8 ms without it, and 0.4 to 0.5 with a third. On eight two-core servers, the three
variants had p99 values of 72, 68 and 70 ms, which is within the noise.

A relay also answered a client only every 0.2 ms times their number, which suits a small machine. With two relays and 64 clients
that was 6.4 ms, and `sales` took 6.0 ms of which the leader had 1.9. The spacing is now at most a sixteenth of the leader's
interval. With five relays this gained at most 0.3 ms. With two it was compared only on a saturated leader, which showed nothing.

## The batch interval

| Least interval, on A, 4 s each | 0.6 ms | 1 ms | 1.5 ms |
|---|---|---|---|
| Paid p50; p90 | 2.8; 4.5 | 3.8; 5.0 | 5.0; 6.6 |

A short interval is faster only while the loop has time for its packets. So the minimum is now 0.5 ms **plus the time that a
batch takes to execute**, which is 0.5 / (1 - u) at an executor's share u. On A that took 3.8 / 8.1 to 3.5 / 7.6, and with the relay's
wait to 3.0 / 7.6 (14 s each). On B the commit latency decides, and nothing changed.
There, an interval of 1 or 0 commit latencies in place of 1.5 lowered the median by at most 0.6 ms, and had the higher p99 in
all three comparisons. Four link frames per interval, in place of two, raised the median to 11 ms.

## Collections

A young collection takes 2.5 to 4.5 ms, once or twice a second on the hot node and half as often on the others. Copying was
half of it. Of 1.7 MB of survivors, 0.8 were older than three collections and no longer died, so they are now promoted. A
spill allocated a generation's size in blocks, which are now reused. The median pause of the other nodes went from 4.5 to 2.8 ms
on A, in single runs between which the executor changed too; the hot node's stayed at 2.5.

The pool at first replaced every block that had grown. The replacements were promoted, and the old generation grew by 0.2 MB/s
(0.3 on the hot node). Keeping them lowered that to 0.08 (0.2). [collector.md](../design/collector.md) has the full collection that follows.

## Not chosen: peers' sockets on the clients' loop

A hot leader's clients use relays, so its first loop is idle. Moving the peers' sockets there took the second from 89 to 80%
on B, and from 95 to 85% in cross-shard `sales` at 400,000/s, whose median fell from 12 to 10 ms. `churn` had 6.6 / 13 either way,
in single runs of which only the unmoved one prewrote its log. But the other nodes' first loop rose from 35 to 66%, and a flood of clients could
then delay heartbeats. Moving the sockets only while a node's clients are redirected is the next thing to try.

## What remains

- On B the hot loop is still 89% busy. Its ordinary seconds have a p99 of 11 to 13 ms, but any slowing of the host leaves a backlog.
- Two long runs on B met heavy steal, of 818 and 292 CPU seconds. Their median seconds had a p99 of 40 ms (240 s) and 22 ms (150 s), so they
  say little about the system's own stalls.
- A client loads about 40 classes at its first redirect, which takes 5 ms of a sale's first moments.
