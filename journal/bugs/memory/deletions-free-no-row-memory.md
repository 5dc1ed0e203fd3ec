# Scattered deletions of small rows freed no row memory

**Found by** a review of the tests, by a model, with a stricter `RowMemorySizingTest`. It is partly fixed. Only the row store was run, not a node.

**Symptom.** 48 MiB of 100-byte rows were replaced, in random order, by as many bytes of larger rows. Resident memory reached 96 MiB, where the
documented sizing allows 77. Most of the excess was used memory, which counts against `rowMemoryBytes`.

**Cause.** A `DensePage` shrank only once two thirds of it were unused. `RowCompactor` moves whole blocks, and does not see the space inside them.

**Fix.** A deletion also copies a page whose garbage exceeds a fifth of its live bytes. The peak is now 75 MiB.

| Used bytes per byte of values, with consecutive keys | Rows deleted: 0% | 30% | 60% | 90% |
|---|---|---|---|---|
| 100-byte values, before | 1.04 | 1.49 | 2.44 | 2.32 |
| After | 1.04 | 1.18 | 1.21 | 1.37 |
| 30-byte values, before | 1.20 | 1.72 | 2.89 | 3.75 |
| After | 1.20 | 1.30 | 1.41 | 2.19 |

**Cost.** In a queue of 40-byte rows, an insertion and a deletion together take 46 to 48 ns of CPU time instead of 24 to 31, in three alternating runs.
No whole transaction was timed.

**Failed attempt.** Shrinking a leaf of whole cache lines at every deletion lowered the ratio for random keys and 100-byte values from 1.82 to 1.32, with 60%
deleted and 8 bytes counted per key. That still exceeded the documented 1.2.

**Second fix.** A leaf can have any size class of the allocator, in steps of 16 bytes. It shrinks once its unused capacity exceeds a fifth of its rows, after a
deletion or a shorter value. A shorter value shrinks a page as a deletion does, and a page that must shrink becomes a leaf if that is smaller.

| Used bytes per byte of value and 8-byte key, before and after | Rows deleted: 0% | 60% | 98% |
|---|---|---|---|
| Consecutive keys, 30-byte values | 0.95, 0.95 | 1.11, 1.11 | 4.18, 1.26 |
| Every 1,000th key, 100-byte values | 1.07, 1.07 | 1.66, 1.10 | 1.39, 1.19 |
| Random keys, 100-byte values | 1.24, 1.16 | 1.77, 1.22 | 1.60, 1.35 |
| Random keys, 30-byte values | 1.40, 1.40 | 2.32, 1.31 | 2.89, 1.73 |
| Random keys, 8-byte values | 1.55, 1.56 | 2.45, 1.55 | 6.13, 2.91 |

**Its cost.** In two noisy runs of the store alone, adding and deleting a fourth row of a partition took 82 and 105 ns instead of 47 and 53. Random deletions
and resizes took 20 to 36% longer.

**What remains.** A row in a leaf has 5 bytes besides its first key and its value, as in a checkpoint. With an 8-byte key, that alone exceeds a fifth for values below
17 bytes. Leaves of short rows also keep spare capacity, and nearly empty leaves are not merged. A page that has just replaced a leaf has up to a third unused.

**Tests.** `RowMemorySizingTest`, whose case of short rows with random keys is expected to fail, and
`OffHeapRowStoreTest.matchesModelWhileRowsAreThinnedAndResized`, which passed with 40 seeds for each shape of keys.
