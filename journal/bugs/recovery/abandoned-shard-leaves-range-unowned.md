# After `recover`, a range that had passed through an abandoned shard had no owner

**Found by** independent testing of moves, by a model.

**Symptom.** A partition moved from shard 0 to a dedicated shard, and from there to shard 4. The dedicated shard was abandoned, and shard 4
was restored from older copies and recovered. No shard owned the partition, every backup failed, and `status` was healthy.

**Cause.** The only remaining claim was shard 0's, which named the abandoned shard. A recovering shard ignored a third shard's claim to
a range that it had never owned.

**Fix.** `RangeRecovery` adopts a claim that names an abandoned shard, for the hashes that the directory assigns to the recovering shard.
That claim is orphaned, so the shard takes the range, loads its former owner's image if one is left, and reports the lost arrival. A change
of the shard's ranges in the directory starts a new round, since the reports may have been compared with an older directory.

`status` [now checks](../operations/status-misses-unowned-range.md) that every range has an owner.

**Cost.** None outside a recovery.

**Test.** `SpareShardRemovalTest.recoversRangeWhoseArrivalFromAbandonedShardWasLost`.
