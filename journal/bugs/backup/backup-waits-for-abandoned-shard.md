# A backup waited for a shard that had been abandoned

**Found by** a model's independent test of the operator's tools. The nodes of an emptied shard were removed during a backup, which failed after 60 s although the cluster was healthy.

**Cause.** The backup checked for an abandonment only when it first needed a shard.

**Fix.** Each attempt to copy a shard, or to get its barrier, checks too. The backup then deletes that copy, adds the present owners of all ranges, and takes new barriers.

**Cost.** None.

**Tests.** `BackupShardChangeTest.backsUpWithoutShardThatIsAbandonedMeanwhile`.
