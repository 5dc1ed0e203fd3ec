# The cost of a function

## Problem

At 1825e50, functions with their gets, puts and codecs took 39% of the leader's thread in `churn`, and writing cached rows
back another 4%. The profile was flat: nearly every step, even hashing a partition ID, seemed to take about 10 ns.

## Measuring

Times are from `ExecutorBenchmark` with a million fans. The builds alternated in 25 slices on an idle machine, **one run per
table**. Followers that ran the same code differed by 5 to 8%, so smaller differences mean nothing.

I first suspected cache misses on allocation, and then that the host had disabled speculative store bypass. A longer
allocation prefetch distance changed nothing (2,872 against 2,907 ns), and a C loop showed that loads do pass stores. The
machine has no hardware counters, so I single-stepped the leader's thread with `ptrace`, and mapped the addresses with
`jcmd Compiler.perfmap`. **A sale took 10,400 instructions**, nearly half of them inside the function, and about 130 method
calls. So the profile was flat because the work was. These counts vary by a few percent with the JIT's decisions, and not
with the machine's load.

## Changes

| Build | `churn`, ns per call | C2's CPU time, s |
|---|---|---|
| 1825e50 | 2,950 | 8.7 |
| Constant tables (4a796cf), with the compile commands of b4dad1e | 2,738 | 8.6 |
| Also an incremental free-run tree (2a773a6, [seat-inventory.md](../design/seat-inventory.md)) | 2,569 | 8.3 |

**Constant tables.** A put made four virtual calls on its table's codec, from call sites that every table shares. HotSpot
trusts the final fields of records, so `Table` became a record. Once `get` and `put` are inlined into a function, the table's
ID, flags and codec are constants, the keys are field loads, and a hit in the row cache makes no call. The record's one
component has a type that is not public, so applications see the same factories and getters, and older jars link. The
alternatives were `TrustFinalNonStaticFields`, which is experimental, and a generated subclass per table.

**Size bounds.** A put into the cache measured the row, and so walked its lists and strings. A generated method now checks
that each is the same object as in the cached row, and that each array has the same length. Its gain is part of the second row.

**Flat encoders** (c34399a) check the capacity once for consecutive integers, and keep the offset in a register. In one
profile of `sales`, codecs fell from 13.7% to 10.8% of the time outside functions.

**The row cache's slots.** In a cache that was filling with sold blocks, a lookup of the current block spent 120 instructions
on probes. A hit now moves its entry to the first slot. On a real two-core leader, probes took 2.4% of the loop, presumably
because each loaded a cold entry of another event. A slot now has a one-byte tag (f676546). That gain was not measured:
the in-process benchmark has no background traffic.

## The JIT

Nodes lower C2's inlining limits to halve their warm-up ([warm-up.md](../design/warm-up.md)). Each process below first ran a node's real
warm-up, so that the code was compiled from the same profiles as in production.

| Options | `churn`, ns per call | Bytes per call | C2's CPU time in the warm-up, s |
|---|---|---|---|
| Low limits | 1,724 | 1,294 | 13.8 |
| Low limits, compiled by the benchmark alone | 1,602 | 1,279 | |
| Default limits | 1,481 | 1,286 | 31.2 |
| Limits in between, and `MaxInlineLevel=7` | 1,576 | 1,288 | 23.4 |
| Low limits, with forced inlining of leaves (**chosen**) | 1,477 | 1,293 | 13.6 |
| Low limits, with compact object headers (**chosen**) | 1,607 | 1,189 | 14.4 |

The first plan was the reverse: default limits, and `dontinline` at a few boundaries. But no method had more than 3% of the
compile time. The traces showed what the low limits cost instead. A leaf such as `ByteWriter.reserveBytes` is compiled first,
with its rare branch inlined, and is then too large to be inlined anywhere. So the rare branches are excluded, and the leaves
forced. `JvmOptionsTest` fails if a command names a method that no longer exists.

## Result

1825e50 against the same build with only this entry's changes. The four mixes ran at the same time on separate cores, once.

| Leader, per call | `churn` | `sales` | `remote` | `shop-sales` |
|---|---|---|---|---|
| ns before | 3,515 | 1,961 | 2,743 | 1,407 |
| ns after | 3,267 | 1,690 | 2,652 | 1,241 |
| Bytes before | 1,326 | 983 | 1,317 | 867 |
| Bytes after | 1,137 | 869 | 1,123 | 799 |

That is 7% in `churn`, where the first table had 13% for a part of these changes. So single runs overstated some of the gains
above, and that of `remote` is within the noise. A sale's function fell from 5,596 instructions to 4,116 before the last JIT
options; the second count also has the new row store's read of the wallet.

## What failed

| Attempt | Result |
|---|---|
| A cursor per table, so that a put reuses the checks and searches of the preceding get (35458a4, removed in ae57ced) | 1,076 instructions per sale in place of about 905. Only two of five accesses hit the cursor, and the searches had been short. |
| A 32-bit path for variable-width integers (c34399a, removed in 15495e1) | IDs have 5 to 8 bytes, and then took about 90 instructions instead of 61. |
| A young generation of 1.5 MB, which fits the L2 cache | 3,859 against 2,872 ns, without counting the pauses |
| No loop unrolling, unswitching, peeling or range check elimination | 2,681 against 2,569 ns, and 2% less compile time |
| JDK 25's AOT cache, with the method profiles of a warm-up | C2 took 15.8 s of the warm-up against 14.8 s. The cache holds no compiled code. |

Two options were only reasoned about. `Long.expand` would save about 9 instructions per integer, but AMD's processors before
Zen 3 take hundreds of cycles for it. A write set at the tail of the batch would save one short copy per row, but borrowed
rows and rewritten ones must stay out of the batch.

## What remains

A refund decodes its order twice, because only the order names the wallet to borrow. Reusing the record would save about 5%
of `churn`, but needs a proof that the row did not change while the call was parked. [write-path.md](../design/write-path.md) tried it.
