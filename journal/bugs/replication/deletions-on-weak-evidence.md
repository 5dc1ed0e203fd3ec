# Removals and forced recoveries destroyed entries on weak evidence

**Found by** a model's review of release 0.4.0 and of the limits in this journal, and then reproduced in tests. [The design](../../design/destroying-copies.md) lists all such places.

| How it showed, and why | Fix | Test |
|---|---|---|
| The replicas of an abandoned shard deleted themselves without any check, since `RemovalCheck` accepted an empty list of successors | A replica whose rows assign it a range refuses. Others first copy their unapplied entries. | `CopyDestructionTest.refusesRemovalWithoutSuccessorsWhileItOwnsARange`, `KeptSuffixTest.keepsSuffixBeforeRemovalWithoutSuccessors` |
| A directory that had lost versions could abandon a shard with data, since `ProgressPolicy` trusted the phase `INITIAL` | Until the nodes' caches are merged, it needs the proof of `SpareShardPolicy`: other leaders own all hashes | `DirectoryValidityTest.abandonsInitialShardOfOutdatedDirectoryOnlyIfOtherShardsOwnAllHashes` |
| Any successor's answer to a vote request confirmed a removal, even if it lacked the removed replica's commits | The notice must reach the replica's commit point | `KeptSuffixTest.ignoresRemovalNoticeOfReplicaThatLacksItsCommits` |
| `forceVerification` emptied a log without its checkpoint, which can have the only copy of the last commits | It copies the entries first | `KeptSuffixTest.keepsLogWithoutCheckpointBeforeItIsDestroyed` |
| A removed replica that could not open was deleted with entries that a recovery had lost | The leader does not confirm it, so the files stay until the replica opens and copies them | `KeptSuffixTest.confirmsNoRemovalOfClosedReplicaAfterRecovery` |
| A header names only the latest timeline, which hid an earlier one that had resumed without the receiver | The leader marks such frames with `Recipient.OUTDATED_REPLICA` | `KeptSuffixTest.keepsSuffixIfLaterTimelineHidesTheOneThatWaivedIt` |

A damaged replica with entries, but without a known commit, now asks its successors too.

## Cost
The new recipient needs cluster version 3. A removed replica stays if it has
missed a recovery and never opens. [Two later fixes](removed-replicas-never-deleted.md) delete other replicas that these checks kept. A forced recovery can leave a further `abandoned-log-*` file, and so a warning.
