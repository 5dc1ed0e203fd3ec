# From a put to the stored row

## Problem

At 16a1849 the executor was 1.6 to 2.2 times as fast as b3c411d, and 2.7 was required. Functions, their writes and the
prefetching of rows took 71% of the leader's thread in `sales`, and 48% in `churn`. [function-cost.md](../measurements/function-cost.md) and
[radix-trie.md](radix-trie.md) have the earlier steps. **These changes do not close the gap.**

## Measuring

**Instructions.** The leader's thread was single-stepped with `ptrace`, and a JVMTI agent mapped each address to its inlined
frames. A sale took about 9,200 instructions, and most stages' shares of them matched their shares of the time. The
exception was prefetching: 5% of the instructions and 12% of the time. Counts for one stage repeat within 3%. A trace
covers only about 200 sales, so it misjudges the stages that run once per batch.

**Time.** `ExecutorBenchmark` ran with 2 million fans and 600,000 or 700,000 attempts. The builds alternated on an idle machine,
with all their leaders pinned to one core. Identical builds still differed by 1 to 12%, so **a single pair below
establishes little**, and most decisions rest on instruction counts.

The disassembly showed three causes:

- A put's key passed through four layers as five to eight arguments, and each layer saved and reloaded them.
- C2 handles a method with several cases badly. In one it computed and spilled the offsets of every copy, about 60
  instructions, before it knew which case applied.
- Getters stayed calls where they had been rare while their caller was profiled.

## Changes

Instructions per sale. Each row adds to the previous.

| Build | Function, with its accesses | Applying its writes |
|---|---|---|
| 16a1849 | 3,921 | 2,331 |
| One small method for each case of a put, and one copy; insertions skip the undo log and `HotPuts` (00fc246) | 3,863 | 1,814 |
| `MinInlineFrequencyRatio=0` | 3,828 | 1,801 |
| One `RowAccess` per row, which is also the batch's `Effect`; no hashing for a table's last cached row (5f05bea) | 3,509 | 1,672 |
| Int arrays and booleans in the flat encoder (3073c73) | 3,319 | 1,665 |
| Bitmap searches without masks; a direct-mapped cache of entries (b2a9169, 301b8d8) | 3,309 | 1,621 |
| Codecs compiled into the function (659956e), and a shortcut in `Loans` | 3,040 | 1,630 |

One entry per table suited `sales`, but `churn` alternates between rows and missed it 2.5 times per call, at 100 instructions
each. The direct-mapped cache replaced it for that reason.

**Forced inlining** saved only 70 instructions in `sales`, so I first dropped it. But it lets escape analysis remove wallets
and fan orders. Two processes of each build took 1,795 and 1,600 ns per `churn` call without it, and 1,543 and 1,466 with it.
Together with `MinInlineFrequencyRatio` it makes C2 compile 4% more bytecode in the benchmark. A node's warm-up was not timed.

## Result

16a1849 against 659956e, one alternating run with the three mixes at once. It includes that period's changes to results, loans
and replies, which alone gained 3 to 4% in an earlier pair.

| Per call | `sales` | `churn` | `shop-churn` |
|---|---|---|---|
| Leader, ns | 1,814 to 1,452 | 2,598 to 2,229 | 1,784 to 1,617 |
| Follower, ns | 616 to 625 | 428 to 387 | 355 to 340 |
| Allocated bytes | 805 to 701 | 1,111 to 1,070 | 1,231 to 1,148 |

The shop gained 9% where ticketing gained 14%. It encodes two rows per sale instead of three.

No stored layout changed. 6.15 million rows of wallets, orders and fan orders took the same number of bytes in both builds,
also after loading their runs. A replay runs the follower's code; restarts were not timed again.

## What lost

| Design | Result |
|---|---|
| A parked call keeps its cold row decoded, and a counter per key hash proves it current (c42f208, removed in 98bbb7e) | `churn` 1,493 to 1,610 ns; in another run 1,396 and 1,494 to 1,585. The second read costs 300 instructions per call, but the record must be copied before the function can change its array. |
| Insertions applied to the store in groups of 128, as an upper bound without any check for readers (not committed) | `sales` 928 to 995 ns. I had expected two short loops to suit the instruction cache. |
| Searching the free-run tree from the leaf (46e1a9f, removed in 1a0caaa) | About 0.5% fewer instructions in `churn`, but a distant or failing search reads more nodes than the tests allow. |
| A 32-byte copy as four words, against `System.arraycopy` | 57 instructions against 30; `sales` 992 against 957 ns, `churn` 1,543 against 1,563. This processor has AVX-512, with which C2 inlines a short copy. |
| Allocation prefetching 512 bytes ahead | `sales` -4%, -5% and 0%; `churn` 0% and +6% |
| C2's default inlining limits | `sales` -9% and +8%; `churn` -2% and -7%. They double the warm-up ([warm-up.md](warm-up.md)). |
| Forced inlining of ticketing's own methods | `churn` 1,543 and 1,466 to 1,396 and 1,494. No other application would gain. |

Prefetching a whole group at once, and its leaves in a loop of their own (8495c89), took `sales` from 964 to 957 ns, which is
no result. It stays because a group no longer needs two rounds.

## Three estimates that did not hold

These designs were first rejected on estimated gains of 2%, 6% and 3%. Each was then built, measured by itself, and removed.

The runs used a copy of `ExecutorBenchmark` with 300,000 fans, 240,000 to 400,000 attempts and 25 to 100 slices. Five to twelve
processes alternated, with their leaders pinned to one core. Calls took up to twice as long as under
`scripts/benchmark-executor`, probably because short slices start with cold caches, which would dilute any gain. Identical builds
differed by 0 to 12%. A cell has the leader's ns per call before and after, with a comma between processes and a semicolon
between runs. Every run passed the benchmark's audit.

| Design | `churn` | `sales` |
|---|---|---|
| The write set as the tail of the batch (fd20c5c, removed in f6eaf02) | 1,504, 1,506 to 1,632, 1,458; 2,194, 2,229 to 2,225; 2,101, 2,064 to 2,157 | 1,320, 1,255 to 1,323; 1,496 to 1,548 |
| Short free runs in the event row (f1a2c9e, removed in 5ec1310) | 1,504, 1,506 to 1,595, 1,430; 2,194, 2,229 to 2,264; 2,101, 2,064 to 2,046; 1,767, 1,664 to 1,685, 1,620 | 1,320, 1,255 to 1,239; 1,496 to 1,470 |
| `Long.expand` and `Long.compress` for variable-width integers (9dcfc29, removed in f43397a) | 1,504, 1,506 to 1,592, 1,433; 2,194, 2,229 to 2,192 | 1,320, 1,255 to 1,250; 1,496 to 1,456 |

The first two together also passed 500 simulator seeds each of `ticketing` and `list-append`.

**The tail of the batch was 2 to 4% slower** on average; `remote` went from 1,583 and 1,661 to 1,683 ns. A put was encoded
straight into the open batch, or into the open return if its row was borrowed, and a failed call truncated both. A rewritten, long
or hot row fell back to the private buffer, as did a row whose owner was not that of the open return. Applying a sale's writes
fell from 1,631 to 1,275 instructions, but its function rose from 2,978 to 3,567. The saved copy is one masked load and store, and
its bounds checks. In exchange a put must find its row before it is encoded, which takes a second call, look it up in `HotPuts`,
save the state for a truncation, and patch its length.

**The seat layout changed `churn` by +2.4% to -3.7%, and -0.6% on average.** Like the prototype's, it replaced run lengths with
bits. Two 256-bit planes in the event row gave each of the first 256 blocks' longest run as 0, 1, 2 or more. Changes among short
runs, and searches for them, then touched no tree node. An older event was converted from its tree at its first such access; no
test covered that. The planes added 37 allocated bytes per call. `sales` leaves the tree alone in 255 of 256 calls, so its 2 to 4%
are noise. The layout also forbids a rollback, because the earlier application would trust a stale tree and report `SOLD_OUT`
wrongly. The prototype's 20% included dropping sections, holds, fan limits and rows of over 64 seats. Its one table row per
seat row was not built here.

**The bit instructions gained 3% of `sales` in those two runs, and nothing in `churn`.** A third run, with the check of the
processor that AMD's before Zen 3 require, showed no gain: 1,148 and 1,098 to 1,123 and 1,154 ns.

None of these variants, which were not committed, showed a gain beyond the noise either:

| Variant | Result |
|---|---|
| Forced inlining of the seat code, which saves 16 to 40 bytes per sale | `sales` 1,496 to 1,496; `churn` 2,194, 2,229 to 2,201 |
| Groups of 32 and of 128 calls | `sales` 1,351 to 1,352 and 1,368; `churn` 2,101, 2,064 to 1,992 with 128 |
| Resuming 256 calls per round, and one selector call fewer | `churn` 1,942, 1,923 to 1,895, 1,907 |
| No 512-bit registers | `sales` 1,351 to 1,387; `churn` 2,181 to 2,249 |
| Non-temporal allocation prefetches; a young generation of 24 MB | `churn` 2,181 to 2,303; to 2,347 |
| The layout, the bit instructions, and the first and third of these rows together | `churn` 1,767, 1,664 to 1,699, 1,684 |

## Not built

**Declared key hints.** `AccessPredictor` already learns them ([call-path.md](call-path.md)).

A cached row is already encoded, stored and logged once per batch. A lendable row is not cached; from its second replacement
on, it overwrites its effect in the batch.

## What remains

No source method has over 1.4% of `churn`. A local put still costs about 110 instructions to record, 280 to store and 100 to
log, and a multi-byte integer 40 to encode and 60 to decode.
