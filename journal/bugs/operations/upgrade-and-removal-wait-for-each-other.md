# A rolling upgrade and a removal waited for each other

**Found by** a model's second independent test of abandonment.

**Symptom.** `remove-node` waited for a spare shard's abandonment, and the `status --check --zone` of release 0.4.0 let no zone stop meanwhile.

**Cause.** A leader of release 0.4.0 [vetoed every abandonment](../recovery/abandonment-during-upgrade.md), and only the new command knew that an upgrade ends the wait.
After a restart of the directory, it also vetoed the abandonment of a failed creation.

**Fix.** `CommitBarriers` orders such a leader a membership change to its present members. If it completes that in the same term, all that it had reported before has committed.
Moving the leadership was rejected, since a shard can have no upgraded replica.

**Cost.** One membership change, which copies no data, for each shard with such a leader.

**Tests.** `SpareShardPolicyTest`, and `reproductions/found/spares/upgrade-and-removal-wait-for-each-other`.
