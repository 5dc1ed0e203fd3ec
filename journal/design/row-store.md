# The row store

This entry covers the first two designs. [radix-trie.md](radix-trie.md) replaced their leaves and both of their indexes.

## Problem
A paid order makes about 14 row operations, and the target of 2 million orders/s leaves 20 to 30 ns for each. One
transaction mixes a huge partition (the event), a cold small one (the fan) and a queue-like system table. Scans need key
order, memory must stay within 1.3 times the encoded rows, and no operation may pause for more than about 100 µs.

## Design
- The partition index is a burst trie over the hash, whose buckets are small hash tables of 32-byte entries. An entry
  holds one row with the key (0, 0) and at most 14 value bytes. [Below](#a-burst-trie-with-one-row-inline) is why.
- A partition's other rows are in one leaf of up to 1 KiB, or in a B+tree (`EntryTree`) of leaves. The height and entry
  count are in the node's reference, and a node's block is the smallest that holds it, so there is no merging. A leaf
  has 20-byte slots and a value heap; values of 255 bytes or more have their own block.
- `RowCursor` caches two leaves per recently used table: one for appends, and one for other accesses.
- Slabs of 64 KiB come from `aligned_alloc` chunks that start at 256 KiB. Empty slabs change size class.

Until the last section, the figures are for the first design, whose partition index was a B+tree searched by
interpolation, with an inline row only in a partition that had no other.

## Options that were only reasoned about
- **Extendible hashing.** It saves two cached levels, but clustered hashes double its directory without bound, so it
  needs a second structure for that case. The tree's worst case is a linear scan of 255 entries per level.
- **Fixed-size nodes and leaves.** Random insertion fills them to about 69%, which by itself exceeds the memory target.
- **Variable-length keys.** Smaller, but a leaf can no longer be searched by index.
- **One free list per size class.** Fans grow through the classes together, so each class would keep its peak forever.
- **`Arena`.** It zeroes each chunk, which is a pause, and closing a shared arena is a handshake with every thread.

## Measurements
All figures are from a shared 32-core AMD EPYC virtual machine, JDK 25, **while other jobs loaded it**. The same code
varied by a factor of 2 between runs, so differences under about 20% mean nothing. A dependent load in a C pointer chase
took 170 to 215 ns in 4 to 32 MiB, and 395 to 515 ns in 512 MiB. The harness was a plain timed loop and is not committed.

The order below is 6 gets, 7 puts and a delete over an event, a fan and a queue. Values have 4 to 24 bytes, and puts
return the previous value.

| Operation | ns, range over runs |
|---|---|
| Hot get; hot put | 24-40; 31-54 |
| Hot put with a changing length | 47-78 |
| Append to a huge partition (the high figures are probably page faults) | 68-320 |
| Queue insertion plus deletion | 115-255 |
| Cold get: inline wallet among 1 million; wallet of a fan with orders | 385-435; 865-1,000 |
| Cold get among 10 million rows of one partition | 1,310-1,510 |
| New partition among 1 million, random order | 430-695 |
| Order: 4 fans; 1 million fans | 540-1,460; 1,590-2,930 |
| `scanAll`, per row | 51-75 |
| Open, put and close | 2,500-3,900 |

Ascending load, in MB/s of encoded rows: 145-167 for wallet-only partitions (12 bytes each), 257-332 with 3 orders each,
381-528 with 30, and 377-619 for one huge partition.

| Memory / encoded rows | `getUsedBytes` | Resident |
|---|---|---|
| 1 million wallet-only partitions | 1.40 | 1.54-1.57 |
| The same, after 3 million orders | 1.21 | 1.31 |
| 2 million fans, after 9 million orders | 1.15 | 1.30 |

Longest of 3 million single operations, in three runs: 587-690 µs for a new partition (104-158 over 100 µs), 327-805 µs
for an append (18-60), and 639-2,804 µs for a fan's order row (42-151). A control of hot gets, which allocates nothing,
had 114-433 µs (9-35). No operation copies more than a few 4 KiB blocks per level, values aside, so the excess is
attributed to page faults and scheduling. That was not confirmed.

Class initialization takes 136-163 ms, once per process. It first happened in the first put, and now happens when the
first store is opened. The first 1,000 orders then take 60-84 ms, and the first 100,000 take 390-440 ms.

## Options measured
| Change | Result | Kept |
|---|---|---|
| Line count in the leaf reference, and all lines loaded at once | Cold get in a huge partition: 970-1,150 to 770-870 ns. No gain for a fan's wallet | Yes |
| The same for the next 16 partitions in `scanAll` | 82-125 to 51-75 ns per row | Yes |
| Full-size appended leaves in any partition of 8 or more leaves | Memory ratio 1.35 with 27 key prefixes per partition | No: only after 4 leaves of one prefix |
| `madvise(MADV_HUGEPAGE)` on chunks of 4 MiB or more | Orders 13-21% faster, but 87 of 3 million over 500 µs instead of 5, and a maximum of 12.7 ms (one run) | No |
| `Unsafe` instead of the foreign memory API | Hot operations from equal to twice as fast, about 15% between the best runs; needs `--add-opens` | No; only `NativeMemory` would change |
| Masking addresses to remove the last bounds check | No gain | No |
| Word copies for values of 8 to 24 bytes | No gain | No |
| Testing the cached row before the leaf's bounds | No gain | No |
| Loading the index's neighboring cache lines | No gain | No |

## Wrong guesses, and what remains
The first guess was that instruction counts would decide. On this machine a fan's two or three cache misses cost more
than all the hot operations of an order, and none of the instruction-level changes was measurable. The store alone does
0.35 to 0.65 million orders/s with cold fans, well short of the target. The next steps were to
look up a batch's partitions together before executing it, so that their misses overlap as in `scanAll`, and to fault in
huge pages on another thread.

## Prefetching by key, and the follower's apply path
Followers took 13% of a hot node's replica threads, although a batch names every key in advance. The test replays the
logs of three shards from a `churn` run (1.9 million effects in 11,838 batches) and evicts the caches between batches.
All variants run in one JVM and take turns every 1% of the log, so they see the same host load. The figure is thread CPU
time relative to the old code, which took 0.7 to 1.1 s. The harness is not committed.

| Change, each on top of the last kept one | Relative time | Kept |
|---|---|---|
| Decode once, and prefetch the result slots and each key's leaf | 1.03-1.11; results alone 0.75 | Yes, with the next rows |
| Correct the interpolated estimate once, keep the loops that miss short, cache the found partitions | 1.00-1.05; fans alone 0.85 | Yes |
| A stack of 8 freed blocks per size class | Within the noise; fans alone 0.82 | Yes |
| Full-size leaves that never shrink in small engine tables | Within the noise; engine tables alone 1.11 to 1.00 | Yes |
| No prefetch for engine tables | 0.88-0.99 | Yes |
| No prefetch in a partition that the cursor has cached | 0.84-0.93 | Yes |
| Passing the prefetched leaf to the cursor | No gain | No |
| Loading all lines of a large node; comparing keys without branches | No gain | No |
| Loading only the first 7 lines of a leaf | 1 to 8% slower | No |

On the leader, in two runs of a `churn` loop without network, again taking turns in one JVM, all kept changes together
cut the hot shard's median from 6.7 and 6.6 to 6.0 and 6.1 µs per call, and the lenders' time by 20% and 16%.

The guess was that overlapping the misses would halve the follower's time. But in C, independent loads from 64 MiB cost
12 ns per cache line here, so a leaf of 1 KiB takes 200 ns overlapped, against 270 to 450 ns alone. Searching twice costs
about that difference, so a prefetch pays only where it also hides the misses in the indexes. The profile is now flat.
async-profiler twice charged a quarter of a large compiled method to a comparison; forbidding inlining showed the loads.

## A burst trie with one row inline
In `scripts/benchmark-executor`, the store took 37% of the leader's samples in `sales` (prefetch 13, put 16, get 8) and
20% in `churn`. A wallet cost a search with two or three misses in a 4 KiB node, and then its leaf. Nearly every order
of a fan reallocated that leaf, because size classes were 16 bytes apart.

A flat hash table would lose the order that checkpoints, exports and range moves scan in, and its resizing would pause.
The trie keeps both properties: it takes 4 bits per level, a bucket has at most 96 entries, and a bucket's home slots
follow the hash order, so a scan's insertion sort is nearly linear.

| Change | Effect on the leader | Evidence | Kept |
|---|---|---|---|
| The trie, the inline wallet, leaves in whole cache lines, interpolation in nodes and leaves | Store's share of `sales` 37% to 25-28% (get 8 to 3.5); `churn` unchanged | Three profiles on a loaded machine | Yes |
| Walking the trie level by level for a group; loading 5 lines of a full leaf instead of 16 | Trie walk 5% to 2.4% of `sales`; leaf loads 4-5% to 3.6% of `churn` | One or two profiles each | Yes |
| Blocks move between stack and slab in groups of 8 | `sales` 2,421 to 2,292 and 2,204 to 2,157 ns | Alternating slices | Yes |
| A cache of 512 found partition entries | 2,292 to 2,214 and 2,157 to 2,171 ns | Alternating slices | No |
| `Unsafe` instead of the foreign memory API | `sales` 2,561 to 2,362 and 2,487 to 2,214 ns; `churn` 6,373 to 6,647; follower -9 to -12% | Alternating slices | No: every user of the test kit would need a JVM flag |

Whole runs of one build varied from 1,612 to 3,345 ns on a rented machine, so the first two rows could not be timed.
The benchmark has alternated in slices since.

**The price** is memory for wallets without orders: about 53 bytes each (32 at a load of 0.6) instead of 16. A fan with
orders saves the wallet's 28 bytes in its leaf.

**Not built.** The prototype appends a fan's order without reading the leaf, and indexes orders directly. The first needs
a physical undo log, since ours stores the previous value, and a filter that answers "absent" for the lender. It would
save the leaf prefetch and the reallocation, about 8% of `sales`. The second would save the descent for a refund's order,
about 8% of `churn`.
