# A disk task before the detection of removed files dropped the rows in memory

**Found by** a model's review of the limits of [an earlier fix](checkpoint-after-removed-files.md), and reproduced in the simulator.

**How it showed.** The files of both followers were removed under load. They failed with `NoSuchFileException` and reopened empty, without a permit.

**Cause.** Only the next measurement of the disk found the removal, and any failed task closed the replica.

**Fix.** `RemovedFilesDisk` looks for the log's segments after such a failure. Without them, that task and all later writes never complete, and the replica waits for its permit. If the files
return, it reopens from them.

**Cost.** Three small allocations for each disk task, which were not timed.

**Test.** `CopyDestructionTest.keepsRowsInMemoryIfDiskTaskPrecedesDetectionOfRemovedFiles`.
