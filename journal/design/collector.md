# The collector of a node

## Problem

Under `churn`, the hot node's old generation grows by 0.2 to 0.35 MB/s, so the serial collector eventually stops the node for
a full collection. And the first young collections of a sale took 6 to 13 ms, against 2 to 3 later.

## The full collection

A forced one took 90 and 98 ms after three minutes of `churn`. The first estimate of its period, 17 minutes, was wrong: the old
generation grows from 256 to 768 MiB without a collection, as a test program with a node's options showed. So the period is
35 to 60 minutes of a sale at the full rate. That is an extrapolation; no run was long enough.

Heap dumps before and after a full collection showed what 120 s, with a backup and several backlogs, had promoted in vain:

| Garbage, of 38 MB | MB |
|---|---|
| Arrays of 0.25 to 1 MiB, the size of checkpoint blocks and backup chunks | about 14 |
| Row cache entries and their records | 6 |
| Blocks of result spills that grew once | 5 |
| Calls of a backlog | 3 |

Pools could halve that, but a cache always promotes. Only a concurrent collector removes the pause, so three were measured.

## Options

Each ran `churn` once for 15 s on one Xeon machine without steal, with 8 nodes of 2 cores. The table omits the first second,
and those with a backup. Latencies are in ms.

| Collector | Median pause | Paid p99 of the median second | Hot loop | Warm-up, s |
|---|---|---|---|---|
| **Serial**, 16a1849 | 4.2 | 9.4 | 86% | 26 |
| ZGC | 0.1 | 11.6 | 90% | 30 |
| Generational Shenandoah | 0.2 | 13.6 | 93% | 49 |
| **Serial**, 4f87857 | 2.7 | 8.2 | 84% | |
| G1 with regions of 4 MiB (2bb6149, removed by e6fa52c) | 3.4 | 8.5 | 85% | |

Short pauses do not pay for barriers on a loop that is this busy. G1 came close, but `scripts/benchmark-executor churn,sales`
showed its write barrier: 1,791 ns per call against 1,642, and 1,065 against 952. A leader on a two-core machine has no tenth to spare.
**The serial collector stays, and so does its rare full collection.**

## The first young collections

They copied 12 MB three times. Those were the pooled buffers of result spills, which the warm-up's small generations had
left small, and which then grew during loading or the sale. A node now allocates them when it starts (e74e05a). The longest pause
of a sale's first seven seconds went from 12.9 to 6.0 ms, in one run each.
