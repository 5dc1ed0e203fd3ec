# Gaps between rows of over 8 KiB were not compacted

**Found by** the authors' review of [the compactor](growing-rows-stop-writes.md), by a model.

**Symptom.** One real node got 1,000 MiB of rows, and four of every five were deleted, which left 200 MiB. Each line is one run.

| Row bytes | Growth of resident memory, 12 s after the deletions |
|---|---|
| 8,300 | 299 MiB |
| 20,000 | 238 MiB |
| 20,000, with `-XX:TrimNativeHeapInterval=0` | 1,013 MiB |

**Cause.** Such rows come from the C allocator. A node's JVM trims that every 5 s, which returns the whole pages of each gap. The pages that
a gap shares with its neighbors stay: 4 KiB on average. That exceeds a fifth of a row only below 20 KiB.

**Failed attempt.** A prototype on `BlockAllocator` moved every large block to a new allocation. After the next trim, resident memory was 1.01 times the rows.
But blocks that another thread has allocated, as when a checkpoint is loaded, move to another arena, and their old pages stay until that trim. With a quarter of
512 MiB deleted, the peak rose to between 774 and 832 MiB. That could end a nearly full node, so it was not kept.

**Fix.** Blocks of up to 21,824 bytes come from slabs of 256 KiB, which the compactor empties like the others. There is one size class for each number of blocks
in a slab, from 31 to 12, so a full slab has no unused tail. A second `SlabPool` supplies them, without prefaulting. Above that size, 4 KiB is less than a fifth of a row.

**Cost.** Such a row is rounded up by as much as a twelfth, which counts against `rowMemoryBytes`. A node that is over 92% full of them can refuse growth after the upgrade.
Not counting it could instead exceed the machine. Slabs of 512 KiB would halve the rounding, but a replica's partly used ones could then take 19 MiB instead of 5.

**Tests.** `FreedRowMemoryTest`, whose case of 8,292 bytes fails without the fix, and `RowCompactorTest`. The cases of the C allocator's trim now use 21,825 bytes.

**The cost on an upgrade.** A model's independent test filled a node of 0.4.0 to 94.5% with rows of 16 KiB. After the upgrade they took 100.6%, and insertions got `OVERLOADED`; rows of 20,170 bytes went from 98.9% to 107%.
No row was lost. The fix stays, because the former gaps took up to half as much again without being counted, which can end a node. Larger slabs would round less, but each of their size classes keeps a partly used one.
The script is `reproductions/found/row-store/upgrade-fills-shard-with-16-kib-rows`.
