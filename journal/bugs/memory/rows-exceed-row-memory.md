# Rows took twice `rowMemoryBytes`

**Found by** independent stress and upgrade testing, and a code review, all by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A follower with 419 MiB of rows grew by 886 MiB while it received a checkpoint | `CheckpointSink` decoded the new rows before the old were freed | It only verifies the stream, and loads the durable files after freeing the old rows. A replica with few rows still decodes at once. |
| After 1,000 MiB of small rows were replaced with large ones, the node had grown by 2,077 MiB; now 1,025 MiB | Empty slabs stayed resident, and only small blocks could reuse them | `BlockAllocator` returns the pages of all but a few. |
| Read in the code: scattered deletions do the same | Partly used slabs were not counted | `RowCompactor` frees them. The first fix charged them, which [stopped legal writes](growing-rows-stop-writes.md). |
| A 140-character row for each partition took 265 bytes, against 193 on b3c411d; now 201 | It needed an entry, a leaf and a value block | The entry holds the external cell of a row without a key. |
| Computed: full rows, a full heap and four result stores took 2.25 GiB of a 2 GiB container, and 8.15 of 8 GiB | The reserve of 1.5 GiB left nothing for the JVM itself | The default `resultMemoryBytes` is 1/128 of the memory, within 32 to 128 MiB. A lower `rowMemoryBytes` would have refused writes after the upgrade, and prevented a repair on 8 GiB. |

**Wrong guess.** Freeing the old rows first was not enough: the follower still grew by 839 MiB. glibc kept them in the shard thread's arena,
and the disk thread allocated from another. The loader now calls `malloc_trim` first.

**Cost.** A follower that had rows loads the checkpoint after the transfer, which takes as long as at a restart. Meanwhile it applies nothing,
and its backup sessions end. Memory that has been returned comes back in small pages. A row of 15 to 108 bytes without a key has a block of
its own. Small machines look up more results on disk, and with 8 GiB the filter for old IDs has 16 to 36 MiB instead of 80. None of these was timed.

**Partitions with few keyed rows.** Their leaf took whole cache lines. A prototype with steps of 16 bytes took 233 bytes for one row of 142, against a bound
of 230. Now the low bits of a leaf's word hold those steps, and an external cell has 11 bytes instead of 13, so that row takes 217. No checkpoint stores an external cell.

A leaf whose inline rows have at most 32 bytes still takes a cache line, up to 47 bytes above the bound. With exact leaves for those too, every measured size was
within 2 bytes of the bound, counting 8 bytes per key. But a second row then needs a reallocation, and a follower's CPU time per call in the `sales` mix of
`scripts/benchmark-executor` rose by 4 to 11% in four runs. Without them, it rose by 0 to 8% in three runs on a loaded machine, and changed by -4 to 2% in `churn`.
No node ran under a real memory limit.

**Tests.** `ReceivedRowMemoryTest`, `FreedRowMemoryTest`, `RowCompactorTest`, `SettingTest` and `SingleRowPartitionMemoryTest`, whose case
of short rows with keys is expected to fail.
