# The warm-up filled the real node's disk

**Found** by independent testing, by a model: once on a1e7bf5d, and repeatably in later testing of operators' tools.

**How it showed.** After a deploy of a function with large results, each node's warm-up wrote up to 2 GB at once. With less free space
than that, the real shards refused writes and changed leaders for about 40 s.

**Cause.** The scratch nodes had a limit only for their rows, and stopped at the same free space as the real node.

**Fix** (`ScratchSpaceLimit`). The warm-up ends once its files exceed 256 MiB, or the free space is within that of `minUsableDiskBytes`.

**Cost.** Such an application gets a shorter warm-up, and a nearly full disk none.

**Tests.** `GeneratedWarmUpTest.endsBeforeItsFilesGrowWithoutBound` and `leavesTheRealNodesDiskSpace`.
