# A least interval between an ordinary node's wake-ups

## Problem

On 300 two-core servers, an ordinary one used 0.83 cores for 730 calls/s, with 7,000 wake-ups and 720 fsyncs a second. Every paid order waits
for such a server, and it stalls from 1.1 cores. In a profile of a real one, about 40% of the samples were in context switches and wake-ups, 17% in socket
writes, 14% in fdatasync and 5% in executing calls. Its frames come singly from hundreds of peers, so nothing forms batches.

## Design

A loop that would block more often than once per `loopIntervalUs` first sleeps for the rest of that interval, as a network card coalesces
interrupts (`WakeLimiter`). It sleeps outside the selector, so neither a packet nor another thread wakes it. Fifty unused wake-ups are saved, so an idle node
answers at once, and a loop with a backlog never sleeps. Commits take a few intervals longer, so the batches grow by themselves.

It applies to the unreserved nodes of a cluster of more than 24. A sale's leader and relays get their frames in bursts, and an order passes a
dozen of their loop iterations, against one at an owner that grants early.

## Measurements

Three local nodes with two loops each, and the generator, on four cores: 730 uniform calls/s per node from 48 clients, without TLS and with only the C1
compiler. One build switched among the variants every 4 s, three times each, and the audit passed. Figures are per node.

| Loop interval | Batch interval | CPU, % of a core | Context switches/s | Packets/s |
|---|---|---|---|---|
| None | By commit latency | 58; 58; 51 | 8,300 | 4,400 |
| **1 ms** | | 37; 34; 34 | 4,050 | 3,000 |
| 2 ms | | 29; 27; 30 | 2,340 | 2,580 |
| None | 10 ms | 32; 34; 32 | 3,800 | 2,770 |
| 1 ms | | 32; 31; 31 | 3,030 | 2,610 |
| 2 ms | | 27; 25; 22 | 2,060 | 2,480 |

The seconds' p99 was about 7 ms without a limit, 20 with 2 ms, and 20 to 35 with the long batches. Those add little to the loop interval, so they were not kept.
With 2 ms on all three nodes, `churn` at 4,000 attempts/s went from a paid p50/p99 of 7/26 ms to 29/44, and the background from 4/17 to 15/38.
Loading 600 MB took 12.9 s for 12.3, and the gap after a crash was 86 ms for 79 (one audited run each). So the default is 1 ms, which has three quarters of the gain.

**Real two-core servers gained far less.** Under `churn`, with one shard each, one run per setting and another hot leader in each:

| Loop interval | Busy cores | Packets/s | Background p50/p99 | Paid p50/p99 |
|---|---|---|---|---|
| None | 0.73 | 4,120 | 17/79 | 53/109 |
| 1 ms | 0.69 | 3,900 | 17/71 | 46/117 |

Their commits are slow anyway, and about half of their CPU time is the network's, outside the process. A run with 2 ms was cut off.

## Earlier attempts

Six local nodes at 667 calls/s each shared four cores with the generator. One loop instead of two, and `batchIntervalUs=4000`, changed nothing: the
cores were saturated, which already coalesces. One log per node was not built. With one shard per node, it could save a sync only where two of the
three replicas' syncs overlap. The spare follower's deferral is eight commit latencies, so it is above 20 ms on real servers, and now longer.
A record of the commit index costs each replica at most one fsync per heartbeat, about a tenth of a node's fsyncs and so 1 to 2% of its CPU time (an estimate). Sharing
it with the next batch (72668c47) stays reverted; why that broke the witness tests was not diagnosed.
