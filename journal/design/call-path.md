# The call path

## Problem

A prototype ran the ticketing functions two to four times as fast as `b3c411d`. The goal was 2.7 times in the product.
**That was missed**; the latest totals are under "Result", near the end. This entry covers the executor's part.
[row-store.md](row-store.md) and [loans.md](loans.md) cover theirs.

## Measuring

Whole runs in turn compared nothing: one build took 3.2 to 4.3 us per `churn` call, and 0.46 to 0.69 us per `sellout`
call. So the builds ran at once and passed a token, 30 to 60 times per run. Followers that ran the same code then differed
by up to 5%. Every figure below is from **one** such run on a rented machine with four cores, with 0.5 to 1 million fans.
Compare only within a row.

## First attempt

| Change | Leader's time per call |
|---|---|
| Prefetch hints learned from the arguments | `shop-sales` 2,012 to 1,668 ns |
| Copies of up to 32 bytes as four words | `remote` 5,326 to 5,084 ns; `shop-sales` 1,693 to 1,668; both near the noise |
| Prefetching a waiting call's bucket, its reservation and the leaves of written-back rows | `remote` 5,405 to 5,326 ns; within the noise |
| Reused call slots, groups of 64, an undo log without keys (together) | Not timed reliably. Allocation fell from 411 to 268 bytes in `sellout`. |
| Row cache in place; chained waiting calls; constant component codecs | Not timed by themselves |

**The row cache** now holds rows with strings, arrays and lists. A function could change an array after a `get` or a `put`,
so both copy it. A `put` replaces the entry's record, and the next execution restores it unless the call committed. That
makes a hot access one lookup instead of three. A row enters on its third read: with arrays allowed, every refunded order
would have entered, and a parked call reads a cold row twice. A full cache is emptied, since hot rows return at once.

The first version also copied rows that hold only lists, which added 160 bytes to each sale. The cache holds only immutable
lists, so it shares those rows again.

**Hints.** The first design was a declaration, `alsoReads(table, key)` (7c2a549). It did nothing for an application that
declares no hints. `AccessPredictor` instead compares a sample of each function's cold accesses with its integer
arguments, so the declaration was removed.

**The undo log** takes its keys from the batch, which it decodes only if the leader is deposed.

### Its result

`scripts/benchmark-executor` with 2 million fans, one run each. It includes the new row store, loans and streams.

| Leader's ns per call | `churn` | `sales` | `remote` | `sellout` | `shop-churn` | `shop-sales` |
|---|---|---|---|---|---|---|
| b3c411d | 5,866 | 3,115 | 5,408 | 540 | 5,335 | 2,908 |
| ddc7be5 | 5,213 | 2,488 | 4,214 | 505 | 3,543 | 1,707 |
| Speedup | 1.13 | 1.25 | 1.28 | 1.07 | 1.51 | 1.70 |

### What failed

- **My guess that per-call objects and lookups were the cost.** Removing them left the profile as flat as before. No method
  has more than about 3% of its own in `churn`, and most of those are single cache misses.
- **C2's default inlining limits**: `churn` 5,375 to 4,692 ns and 4,208 to 3,839; `remote` 4,264 to 4,028. But compilation
  took 46 s instead of 25, which a restarted node pays during a sale ([warm-up.md](warm-up.md)). `InlineSmallCode` alone
  gained 5% for 32 s, and `FreqInlineSize` 4% for 38 s.
- **Compact object headers**: `remote` 4,264 to 4,101 ns, `churn` 5,375 to 5,417.
- **`TrustFinalNonStaticFields` with forced inlining of `get` and `put`**, together with default inlining limits and compact
  headers: `sales` 3,217 to 3,000 ns, `remote` 5,326 to 4,623. The option is experimental, and breaks libraries that set final
  fields by reflection.

The write set did not become the tail of the batch, because the prototype measured the extra copy at 2%.

## Second attempt

### Where the prototype's lead came from

The leader's ns per call in 1825e50 / the prototype, from one profile each, on a 32-core Xeon under other load. The
prototype's harness is lighter: it has no replication, streams or checkpoints.

| Stage | `churn` | `remote` | `sales` | `sellout` |
|---|---|---|---|---|
| Functions, with their reads and codecs | 1,871 / 818 | 879 / 513 | 644 / 425 | 85 / 32 |
| Storing rows, and write-back | 729 / 92 | 509 / 52 | 433 / 112 | |
| Prefetching | 415 / 59 | 180 / 50 | 151 / 69 | 45 / 13 |
| Loans and parking | 563 / 35 | 468 / 39 | | |
| Request results | 250 / 27 | 155 / 25 | 105 / 19 | 128 / 11 |
| Decoding | 146 / 127 | 93 / 128 | 72 / 131 | 138 / 122 |
| Replies and streams | 378 / 55 | 146 / 61 | 85 / 20 | 94 / 12 |
| Replication and the rest | 323 / 38 | 210 / 6 | 164 / 5 | 125 / 0 |
| Total | 4,681 / 1,256 | 2,646 / 881 | 1,661 / 784 | 621 / 195 |

The guess that cache misses explain the flat profile was wrong too. Single-stepping the leader's thread, midway through the
changes below, counted about 9,100 instructions per `churn` call in 62 KB of hot code, and 2,900 per rejection. No
compiled method had 5% of the 9,100.

### Changes

Each row is one alternating run on the otherwise idle machine. Identical builds differed by up to 5%, and the machine's
speed changed by 30% between rows. **Gains below 5% are not established.**

| Leader's ns per call | `churn` | `remote` | `sellout` |
|---|---|---|---|
| A result's tag and offset in one cache line, accessed unchecked | 1,995 to 1,877 | 1,627 to 1,572 | 272 to 255 |
| Executing from the grant; waiting calls found by their hashes | 1,877 to 1,844 | 1,572 to 1,455 | 255 to 257 |
| A group of slots instead of a free list | 1,872 to 1,739 | 1,455 to **1,543** | 315 to 298 |
| Predicted loans, for each function | 1,739 to **1,795** | 1,543 to 1,421 | 298 to 281 |
| Streams in intrusive lists; calls read in place | 1,949 to 1,883 | 1,568 to 1,525 | 350 to 318 |
| Lookups cached per slice or partition (with changes to the row store and links) | 1,883 to 1,847 | 1,525 to 1,391 | 318 to 306 |
| Predicted loans for each length of arguments; accesses as objects | 1,572 to 1,471 | | 284 to 268 |
| Resuming one function's calls together | 1,471 to **1,498**; under load 2,437, 2,476 to 2,336, 2,401 | | |
| Prefetching the next results' memory | 1,498 to **1,516** | | 272 to 258; follower 82 to 74 |

**Executing from the grant.** A parked call is one object, and a few bits in its owner's group. If the grant has all its rows
and no other call needs one, it reads them in the grant's bytes and writes them straight to the return. Only other calls get a
`Reservation` and tracked rows. The stage fell from 12% to 8% of `churn`, and from 18% to 11% of `remote`.

**Predicted loans.** `LoanPredictor` learns each part of a borrowed key as an argument, the transaction ID or zero. With one
predictor per function, `churn` gained nothing, because its named seats are mostly rejected. The arguments' length separates
those calls from the others without any declaration.

A rejection can now wait for a loan that it does not need. So predictions end after nine consecutive calls without rows, and a
predicted call executes without its rows after 250 ms. The first version had 100 ms, and then paused predictions for 5 s. The
overloaded leader of `CrowdTest`, which stalls for up to 100 ms, then sold 22,800 orders/s. It sells 33,700 now that one timely
grant resumes them, and sold 19,800 without predictions; that model charges mainly for executions. The simulator's runs are too
short to train a predictor, so 120 seeds of each workload were run once with every learned prediction forced, and passed.

### Designs that lost

| Design | `churn` | `remote` | `sellout` |
|---|---|---|---|
| Storing results and queueing replies in loops of their own (645b9b1) | 1,795 to 1,800 | 1,421 to 1,365 | 281 to 319 |
| Decoding on the thread that receives the frame (a7dd8c2) | 1,471 to 1,525; under load 1,983 to 1,900 | | 268 to 231 |

The first needs a filter for duplicates within a group, and its results stage grew from 77 to 103 ns. The second was wired
only into the benchmark. Its objects must cross cores, a two-core machine has no core to spare, and application code would run
on the sockets' loop. Its 14% in `sellout` did not justify that. Moving replies to another thread was not built.

- **Allocation prefetching.** A distance of 512 bytes seemed to gain 14% under load. On the idle machine, four variants took
  1,343 to 1,428 ns in `churn`, and the default 1,340 and 1,389.
- **An index of request IDs per time window** was not built. Prefetching, probing and updating the one index take about
  25 ns together, and skewed clocks would cancel the gain.

### Its result

The benchmark of `scripts/benchmark-executor`, with 2 million fans and 0.64 to 4 million attempts. The two builds alternated,
and the six mixes ran at the same time. There were **two** runs. They include the new row store, codecs and JIT options. No work
moved to other threads; the disk threads take 0.1 to 0.2 us per call in both builds.

| Leader | `churn` | `sales` | `remote` | `sellout` | `shop-churn` | `shop-sales` |
|---|---|---|---|---|---|---|
| b3c411d, ns per call | 3,139; 3,331 | 2,073; 2,163 | 2,921; 2,978 | 373; 402 | 2,832; 2,875 | 1,916; 1,970 |
| 3009060, ns per call | 1,611; 1,610 | 1,172; 1,141 | 1,342; 1,374 | 304; 309 | 1,271; 1,376 | 817; 844 |
| Speedup (2.7 required of the first three) | **1.95; 2.07** | **1.77; 1.90** | **2.18; 2.17** | 1.23; 1.30 | 2.23; 2.09 | 2.35; 2.33 |
| Allocated bytes | 1,750 to 1,111 | 1,260 to 819 | 1,869 to 1,163 | 395 to 160 | 1,751 to 1,230 | 1,087 to 760 |

End to end, three nodes of four cores sustained 2.4 million `sellout` decisions/s, with 200,000 fans. Two searches, one run each:

| `bench sellout` | p99 in ms at each rate |
|---|---|
| Steps of 5 s | 600,000: 11; 1,200,000: 7.6; 1,800,000: 20.4; 2,400,000: 65 |
| Steps of 10 s, on a later commit | 1,050,000: 8.0; 1,575,000: 96; 2,100,000: 112 |

The first second, in which the seats sell, sets that p99. Why it was worse in the second search was not found. PostgreSQL was
not measured in these runs.

## Third attempt

### Measuring

A core of this machine changes speed for seconds at a time, so builds on different cores differed by up to 15%. With all
builds' leader threads pinned to one core, four identical ones differed by 2 to 5%. `churn` also had two modes, 8% apart,
depending on the order of compilation. The slow one allocated 20 bytes more per call, and forced inlining of the row codecs
addresses it. Small changes were therefore judged by instruction counts.

### Changes

| Change | Evidence |
|---|---|
| A fresh ID is decided from one group of tags ([request-results.md](request-results.md)) | 160 to 66 instructions |
| Consecutive equal replies are counted as one run, at their release | 128 to 51 instructions, and 29 where inlined |
| Wallets are prefetched only while one call in eight needs them | 75 instructions per call of a nearly sold-out event |
| A grant has a table of offsets, and an acquire's keys one capacity check | Not timed. The two walks over a grant had taken 106 instructions per `churn` call. |
| Waiting calls in a ring, so that a reply touches no hash slot | `churn` 1,536 to 1,579 ns; `remote` 1,286 to 1,263: **not established**. Kept because the old table took 4% of a real leader's engine. |
| One lookup of predictors, one comparison for ownership, and the result path compiled as one method (together) | `remote` 1,263 to 1,197 ns; `sellout` 294 to 274; `churn` 1,579 to 1,644, in its slow mode |
| State that all owners share | [owner-fanout.md](../measurements/owner-fanout.md) |

The benchmark now delivers peer frames outside the measured step, for every build. It had charged the leader 2% of `churn` for
joining a frame's parts, which a node no longer does.

### Designs that lost

| Design | `churn` | `remote` |
|---|---|---|
| Reusing the objects of parked calls, which saves about 145 bytes per call (75b3bcf); two runs | 1,911 to 1,813; 1,644 to 1,562 | 1,373 to 1,373; 1,197 to 1,240 |
| C2's default inlining limits, which double the compile time of a warm-up | 1,911 to 1,658 | 1,373 to 1,297 |

The `churn` baselines of both rows ran in the slow mode, so that column does not establish a gain.

A value already has one encoding in memory, the log, grants and returns. Encoding it straight into the return was not built: a
function can still fail or rewrite the row, and the one copy takes 15 of 1,965 ns in a profile of `churn`. It was
built later, and lost ([write-path.md](write-path.md#three-estimates-that-did-not-hold)).

## Result

Three rounds of `RUNS=1 scripts/benchmark-executor MIX OLD_LIBRARY NEW_LIBRARY`, with 1 million attempts for the two `churn`
mixes and 2 million for the others. The mixes ran at the same time, on six cores each. Times are the leader's ns per call, as
b3c411d / f9062b2. They include the changes to transactions, codecs and the row store. No call is decoded on another thread here.

| Mix | Round 1 | Round 2 | Round 3 | Speedup (2.7 required of the first three) | Allocated bytes |
|---|---|---|---|---|---|
| `churn` | 3,857 / 1,659 | 4,575 / 1,949 | 2,607 / 1,063 | **2.32; 2.35; 2.45** | 1,750 / 910 |
| `sales` | 2,261 / 926 | 2,736 / 1,073 | 1,682 / 691 | **2.44; 2.55; 2.43** | 1,262 / 509 |
| `remote` | 3,552 / 1,279 | 4,121 / 1,549 | 2,246 / 838 | 2.78; **2.66; 2.68** | 1,902 / 882 |
| `sellout` | 507 / 287 | 574 / 356 | 380 / 256 | 1.77; 1.61; 1.48 | 396 / 127 |
| `shop-churn` | 3,269 / 1,360 | 3,880 / 1,531 | 2,230 / 864 | 2.40; 2.53; 2.58 | 1,756 / 1,004 |

## What remains

In a late profile of `churn`, functions with their codecs take 34%, storing and returning rows 12%, prefetching 8%, decoding 8%,
results and replies 8%, and parking 6%.

- **A refund executes twice**, because its keys come from its order row. The first execution is 6% of `churn`.
- **A batch is copied** once when it closes: 1%.
