# Small faults in storage and recovery

**Found by** models' reviews of the code. Each was then reproduced in its test, and none on real processes.

| How it showed, and why | Fix | Test |
|---|---|---|
| `recover` and `status` took the voters from a deposed leader's uncommitted joint entry, because it had the highest index | A log with a later term decides | `RecoveryPlanTest.ignoresUncommittedJointEntryOfDeposedLeader` |
| After a failed directory sync, a tombstone stayed on disk while its replica reopened. The next start would have deleted that replica. | The replica stays closed until the tombstone is stored | `ReplicaSupervisorTest` |
| Without a batch time, a retained file from the future got the age of the epoch, and all earlier ones expired with it | Its age is 0 | `RetainedLogTest.keepsSegmentsWithATimeInTheFutureIfTheLastEntryTimeIsUnknown` |
| A repeated write of a jar's part or an archive's object skipped the directory sync that an interrupted one had missed | Both sync | `RepeatedWriteSyncTest` |
| A data directory that was emptied under a running node got no replica markers, without which no replica is deleted | The agent restores them when it measures its disk | `EmptiedRunningNodeTest` |
| Eight times a huge `minCheckpointIntervalBytes` overflowed, so no log was retained for followers | The product saturates | `ShardOptionsTest` |
| `DiskProbe` took a failed file system for a full one, since both show 0 usable bytes | It also lists the directory | `DiskProbeTest.reportsFailedFileSystemThatShowsNoUsableSpace` |

## Refuted by reading
- A directory that disappears during `DiskMonitor.measureDisk` drops no completion. The listing handles its absence, and `getUsableBytes` then returns 0.
- A removed replica with read errors or a log gap no longer keeps its node unready, since [the probes ignore it](../replication/removed-replicas-never-deleted.md).
