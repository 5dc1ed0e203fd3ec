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

**What remains.** A `Leaf` shrinks only once half of it is unused, a shorter value does not shrink its page, and a page with few rows keeps its
directory of 152 bytes.

**Failed attempt.** Shrinking a leaf at every deletion lowered the ratio for random keys and 100-byte values from 1.82 to 1.32, with 60% deleted and 8 bytes
counted per key. That still exceeds the documented 1.2, and reallocates a leaf whenever a row comes and goes, so it was not kept.

**Tests.** `RowMemorySizingTest`: `staysWithinDocumentedBoundWhileDeletionsAndInsertionsAlternate` and
`releasesUsedBytesOfScatteredDeletionsAmongConsecutiveKeys` fail without the fix. Its cases of sparse keys and of shortened rows are expected to fail.
