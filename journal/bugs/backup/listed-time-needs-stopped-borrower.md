# The archive listed times that needed a stopped borrower of another slice

**Found by** a model's independent test of the archive's slices. `archive status --check` succeeded, and `backup --archive` failed.

**Cause.** A spare shard's worker saw only the loans of its own slice. The cut checked the others, but the listing and the pruning did not.

**Fix.** Each worker records when its shards have lent rows to a spare shard (`LoanPeriodRecorder`). `ArchiveView`, which serves the status, the pruning and the cut, subtracts those times from the spare periods.
The spare shard's worker stops extending its period once it has read such a record, so its metric lags too.

**What remains.** The cut keeps its own check, for a worker of 0.4.0 or one with an outdated directory.

**Cost.** One trailing field of the catalog, which 0.4.0 ignores, and a scan of each shard's loans for each object.

**Test.** `ArchiveShardLifecycleTest.listsNoTimeWithoutASpareShardThatHasRowsOfAnotherSlice`.
