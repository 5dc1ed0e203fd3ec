# A replica that was still loading was deleted with the only copy of acknowledged commits

**Found by** independent testing of recovery, by a model.

**Symptom.** `recover --accept-data-loss` resumed a shard without its newest replica, and the repair replaced that replica. Its node then
returned. If the replica needed more than 3 s to open, the node deleted it and `status` was healthy. Otherwise it was kept and reported.

**Cause.** For a replica that does not respond, `RemovalChecker` sends the successors the commit point of its files. It read only the hard
state and the checkpoint, but the commit index is in the log. That point preceded the fork, so the leader confirmed the removal.

**Fix.** `CommitPoint.readStoredPoint` also replays the log, without writing, and takes the timeline from the configuration at the commit
index. If the log is damaged, or the timeline is unknown because the checkpoint is missing, the files are kept until the replica opens.
After a confirmation the files are read again, and deleted only if their point is unchanged.

Waiting for a failed opening was rejected: a replica that cannot open would still have been deleted.

**Cost.** The agent reads the whole log of such a replica twice, and its other file work waits meanwhile. A removed replica that is damaged
and cannot open keeps its disk space, and its log is read at every attempt.

**Test.** `RemovalAfterRecoveryTest`.
