# Growing rows stopped all writes at 80% of `rowMemoryBytes`

**Found by** independent testing of the [fix for freed row memory](rows-exceed-row-memory.md), by a model. That fix caused it.

**How it showed.** A cluster held 275,000 rows of 1,000 bytes, 74% of its `rowMemoryBytes`. Each row was rewritten with 1,100 bytes,
in random order. After 172,000 updates, every shard refused all writes that add data, and still did 25 s later.

**Cause.** An update moves its value to the next size class, and a slab of the old class stays resident until its last value has
moved. The node charged those gaps to its budget. The refusal then blocked the updates that would have emptied the slabs.

**Fix.** Only live rows count against `rowMemoryBytes` again. To bound the gaps, `RowCompactor` starts a pass over a replica's blocks
once they exceed a fifth of its rows plus 8 MiB. It moves each block of a slab that is less than seven eighths full, whether a value,
a leaf, a page, a trie node, a bucket or a node of the directory. A step runs between batches and visits 256 KiB, or up to 4 MiB while
resident memory grows. No row and no stored format changes, so each replica compacts on its own.

**Cost.** A pass copies up to all of a replica's rows on its shard's thread. A store with few gaps pays one comparison per poll.
Neither was timed.

**Wrong guess.** Compaction steps in the model tests seemed to cover the moves, but a compactor that left `PageCache` stale passed
them: their stores are so small that few slabs are sparse. Half of their steps now move every block.

**Later fixes.** [Large batches](large-batches-exceed-compaction-rate.md) created gaps faster than the steps freed them, and values above 8 KiB
[were not compacted](gaps-between-large-rows.md).

**Tests.** `GrowingRowsTest`, `RowCompactorTest`, `RowMemorySizingTest`, and the model tests of `OffHeapRowStoreTest`.
