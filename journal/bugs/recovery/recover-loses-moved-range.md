# `recover` lost a partition that was older than the surviving copies

**Found by** independent testing of operations, by a model.

**Symptom.** An event was created on its own shard, another shard's nodes were copied, and `isolate --undo` moved the event there.
After a restore of those copies and `recover`, the event did not exist, and `status` was healthy.

**Cause.** The source deleted the rows after the handoff, and the recovery took over the claim without them.

**Fix.** The source keeps an [image](../../design/range-recovery.md#the-rows-of-a-lost-arrival) of the range, and the recovery loads it.
`recover` names each range whose arrival was lost, with its source or a warning that it can be empty.

| Where to keep the rows (reasoned; only the last was built) | Verdict |
|---|---|
| In place, or in system rows | A move must free row memory, and the balancer reads that figure |
| In the log | One move would stop compaction for a day, and the log has only the rows' last changes |
| In a file of each replica | Needs its own replication, transfer to new replicas, and expiry |
| **In the result store** | It is replicated and on disk, expires by itself, and already keeps the range's results |

**A regression,** found by independent testing of this fix: on slow disks the image kept the result store at the backlog that refuses all writes, for 17 s.
It now pauses at half of that (`RangeImageBacklogTest`).

**Cost.** A move writes its rows once more, to the source's log and result files. They stay for `resultRetentionMs`, and a backup
[omits them](../backup/backup-contains-images.md). Images take at most 1 GiB for each shard, and a sixteenth of the
leader's free disk space; none is written on a disk that is low. The deletion waits while the result store is behind.

**What remains.** There is no image of a larger range, of an older move, or of one that an earlier release made. Such a range is only named.

**An image without a bound was tried.** It recovered the larger range. But with 24 MB of rows and 12 MB free, the source's leader closed its
replica while it wrote the image (`RangeImageBacklogTest.deletesMovedRowsIfDisksHaveNoSpaceForTheImage`). No design covers every range:
a move must be able to empty a full disk or a node that leaves. The destination's replicas then have the only copies, and restoring
all of them from older files deletes those.

**Tests.** `RestoredNodesTest.recoversRowsThatMovedInAfterTheCopies`, six cases of `RangeRecoveryScenarioTest`,
`RangeRecoverySimulationTest.keepsRowsThatAreOlderThanAllCopies` and `CommandLineTest.recoverNamesAndReloadsPartitionWhoseArrivalWasLost`.
