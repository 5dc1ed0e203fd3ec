# A full disk reordered a partition's scheduled calls

**Found** by independent testing of [the fix for full disks](../storage/log-fills-disk.md), by a model. It was never released.

**How it showed.** A put and a later deletion of one row became due while the disks were full. The row then existed for good.

**Cause.** The put was deferred, and the deletion ran and found no row. Once space was free, first attempts also preceded retries.

**Fix.** `DeferredPartitions` marks the partition of a deferred call, and its later calls are deferred without an execution.
When the refusal ends, the scheduler reads the calls again in time order, and withdraws those that it had already queued.

**Cost.** A scheduled deletion behind a deferred call of its partition frees no space. Clients' deletions still run. The set
has at most 8 KiB, so a hash collision can delay another partition's calls too.

**Test.** `CheckpointSpaceTest.keepsOrderOfScheduledCallsInOnePartitionOnFullDisk`.
`runsScheduledDeletionsAndDefersScheduledGrowthOnFullDisk` expected the deletion to overtake, and now schedules it first.
