# A failed background read stopped a shard with an empty follower

**Found by** a model's test of the limits that the [earlier fix](read-fault-stops-shard.md) had recorded.

**How it showed.** One of three nodes was emptied, and reads of result files failed briefly on the leader. The leader's replica reopened unverified, and the shard needed `recover`.

**Cause.** The filter and the merge of result files did not use `OptionalReads`. Nor did the scans of moves and backups, or the reads of the log for the change feed and for an incremental checkpoint.

**Fix.** A failed filter or merge is abandoned, and a later request starts it again. The other reads are repeated every second, while a leader hands over (`DelayedReadRetrier`). After a minute of failures the replica restarts as before,
by then as a follower if any other can lead.

**Cost.** A move, a backup or a consumer waits for the fault to end, for up to a minute.

**Tests.** `IncrementPlannerTest`, `EvictedResultsTest.repeatsFilteringAndMergeAfterReadError`, `LeaderReadFaultTest.restartsNoLeaderWhoseMoveCannotReadResults` and `ChangeFeedScenarioTest.restartsNoReplicaAfterABriefReadFault`.
