# The hot leader's CPU

## The first full-size run collapsed
`churn` on 8 nodes of 2 cores made 3,400 to 4,700 paid orders/s at a p99 of 2 s (three runs on an otherwise idle
machine), against a target of 50,000.

My first guess was an engine bug: `listOrders` searched all lent rows of the shard. That was real, and is fixed, but it was
not the cause. My second guess was that other jobs disturbed the measurement; an idle machine gave the same figures.

The profile showed 60% of the only event loop in socket calls, and 13% in the executor. Each pass read 64 sockets and
wrote 64, and then gave the executor a slice of 200 us. A backlog therefore got ever less of the thread, and refusals
added packets.

## What these machines are like
All figures here are from virtual machines on a busy host, whose speed varied two- to threefold from minute to minute.

| Operation | Measured |
|---|---|
| A loop of 7 independent integer operations | 0.51 to 0.82 ns, about half the speed of an unshared core |
| A dependent load within 2 MB; within 32 MB; within 512 MB | 14-18 ns; 190-230 ns; 250-440 ns |
| A `send` on loopback, including the receiver's TCP processing and its wake-up | about 15 us |
| First touch of a 4 KiB page | 2 to 3 us; up to 11 us inside a huge page that the host had not backed |

There is in effect no level 3 cache, and the level 2 cache is shared with another tenant: a 32 KB table that was touched
at random every 2 ms missed on most accesses. So a transaction costs its cache misses, and a packet costs two
transactions.

## Changes
Where the conditions differ from row to row, compare only within a row.

| Change | Before | After | Conditions |
|---|---|---|---|
| Slice of 1 ms, batch interval by connection count, clients follow it | 3,376 to 4,652 paid/s | 8,927 to 9,650 | `churn`, overloaded, three alternating runs |
| Client sockets on a second loop, serial collector, huge pages, 1 ms batches, 5 ms slices (together) | 8,158 paid/s | 24,243 | `churn`, overloaded, one run each |
| Group prefetch of partitions, prefaulting, fixed-width bitmaps (together) | 206,000 paid/s | 235,000 | `sales` on one shard, saturated, one run each |
| of which the wallet lookup, as a share of the loop | 25% | 15% | profile |
| of which page faults on the loop | 7,900/s | 38/s | `/proc` |
| Rings and a direct-mapped table in place of four hash maps per loan | 12% of the loop | about 6% | profiles |
| Encoding returns at once; a filter in front of the recent puts | 3.6 to 4.6 us per call | 3.6 to 3.7 | in process, best of a run; within the noise |

## Which loop runs what, on two cores
Followers and their sockets took a quarter of the hot leader's loop, while the clients' loop was half idle. A replica now
moves between the loops when its role changes. `churn` on an otherwise idle machine, two runs each, in rotation:

| Loop 0 | Loop 1 | Paid p99 at 40,000 attempts/s | Paid/s over 3 s at 80,000 |
|---|---|---|---|
| Clients | Peers, all replicas | 77, 72 ms | 36,700, 42,500 |
| **Clients, followers** | **Peers, leaders** | 30, 102 ms (the second had a 0.6 s stall on another node) | 44,000, 47,400 |
| Clients, peers, followers | Leaders | 39, 44 ms | 48,500, 46,700 |

The last row has slightly more capacity, but every loan message and acknowledgement then changes threads; its median
latency was 13 to 17 ms against 11 to 13.

## Executor time per call
The harness runs one hot shard and seven lenders in one thread, with 2 million wallets and no sockets. Each build has its
own class loader in one JVM, and they take turns every few milliseconds, so they see the same host. Figures are medians of
the hot shard's time per call, and the bytes that it allocates. The harness is not committed.

| Build | `churn` | `sales`, 8 shards | `sales`, one shard | `sellout` |
|---|---|---|---|---|
| ddb7b87 | 7.7 us, 2,630 B | 5.7 us, 2,630 B | 3.5 us, 1,480 B | 0.66 us, 460 B |
| With the row cache | 6.2 us, 1,770 B | 4.8 us, 1,920 B | 2.7 us, 1,030 B | 0.54 us, 370 B |
| With grouped returns too | 5.7 us, 1,560 B | 4.1 us, 1,680 B | 2.6 us, 1,050 B | 0.53 us, 370 B |

**The row cache** is the second attempt at the idea below. The first had to copy rows in and out, because a function can
change an array in a record. This one caches only deeply immutable records, which a generated method recognizes, and
shares them. That also allows write-back: a hot row is encoded, stored and logged once per batch. The price was replacing
the arrays of two ticketing rows by a record of four longs. Writing back after every time slice, about four times per
batch, took 5% of a real leader's thread, so it now happens when the batch closes; that step was not timed by itself.

**Grouped returns** are described in [loans.md](../design/loans.md).

**Prefetching resumed calls.** Before a group of parked calls resumes, one short loop touches their objects and result
slots, so that the misses overlap. In `churn` that took the mean from 6.14, 4.87 and 4.58 us to 5.85, 4.60 and 4.32.

Before that last step, a real leader at 50,000 attempts/s (112,000 calls/s with refunds and background) used 73% of a core:

| Share of the leader's loop | % |
|---|---|
| Functions: second executions 14, first executions and background 14 | 28 |
| of which the B-tree search for a refund's order, which is cold both times | 5 |
| Sockets, wake-ups and hand-offs | 26 |
| Parking, resuming and request bookkeeping | 14 |
| Applying writes, write-back and the log batch | 12 |
| Loan messages, as borrower and as lender | 7 |
| Storing results and buffering replies | 6 |
| Admission and decoding | 5 |

No Java method has more than 3.4% of its own. Trivial ones, such as reading a key's field, each show about 1%, which is
one cache miss per call: a parked call's objects are a few milliseconds old when it resumes, and by then other tenants
have evicted them.

## What failed
- **Spilling results at nice 10, with a sync every 512 KiB instead of 2 MiB.** In a ten-minute run one second in five had a
  paid p99 above 50 ms, and the hot shard's replicas all spill at the same moment, twice a second. Three alternating runs of
  20 s at 50,000 attempts/s had median one-second p99 values of about 66, 93 and 53 ms before, and 61, 214 and 48 after.
  The host was noisy, so this neither shows a gain nor clears the spills. The change was not kept then; a better comparison showed its gain ([tail-latency.md](tail-latency.md)).
- **Pushed loans**: see [pushed-loans.md](../design/pushed-loans.md).
- **Variable-width integers without branches** (one 8-byte load or store and three shift steps): 4.42 against 4.37 us in
  `churn`, and no change elsewhere. The profile had charged 5% to the loops, but that was the misses on their buffers.
- **JVM options**: compact object headers (11% fewer bytes), the default inlining limits, and `FreqInlineSize=325` alone
  gave 0.97-1.03, 0.98-1.04 and 0.96-1.00 of the time, and an identical process 0.97-1.01. Each is four pairs of processes
  that shared one core, by mean CPU time. Medians on separate cores had first suggested a gain of 13 to 25% from inlining:
  the same code takes 2.7 or 6.5 us per call as the host's load changes, so a median jumps between the two.
- **Prefetching only the result slots of resumed calls**: 0 to 4%, which two identical builds also differed by. Prefetching
  the calls that a frame of grants awakens added nothing to the prefetch above.
- **A cache of decoded hot rows that copies them** (built in 54f1524, removed in d4bc5d0). Decoding and looking up the event's rows was a
  quarter of a paid order. Records hold arrays, so the cache had to copy them in and out, and the copy allocates nearly as
  much as decoding; its own table then missed the processor's cache. Best of a run, two runs each, in process: `churn`
  3.6-3.8 us per call against 3.8-4.1 without, `sales` 2.7-3.2 against 2.5-3.6, rejections 0.38-0.43 against 0.54-0.61.
- **A 4 MB eden**, to keep allocation in the cache: the loop fell from 89% to 80% of a core, and the collector rose to 10%.
- **Allocation prefetch flags**: no change beyond the noise.
- **Disabling uncommon traps**, to avoid recompilation at the start of a sale: the first seconds' p99 fell from 370 to
  150 ms, and the steady state's rose from 15 to 35 ms (one run each).

## A backlog is a time, not a count
A backlog lengthens the batch interval. It was first defined as 1,000 queued calls. At 250,000 calls/s one interval's
arrivals exceed that, so the interval grew, which made the bursts larger: `sellout` had a median of 10 ms at a quarter of
its capacity. Now the queue must have been non-empty for 20 ms, and the median is 5.4 ms at 500,000/s (one run each).
