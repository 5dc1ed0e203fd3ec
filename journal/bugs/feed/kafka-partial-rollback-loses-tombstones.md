# A rollback of the Kafka plugin on one worker lost tombstones

**Found by** a model's independent test of the [fix for a whole rollback](kafka-plugin-rollback-loses-tombstones.md). Slice 1 took a new snapshot, and 11 deleted rows stayed in the topic.

**Cause.** Slice 0's offset decided for all slices whether offsets without a generation were outdated, including those that the old plugin wrote later.

**Fix.** A generation's offsets list the checksums of its count's offsets that had no generation when it began. Only those are outdated.

**Cost.** After a return to a count that 0.4.0's plugin ran last, an offset has about 15 more bytes for each slice.

**Test.** `HotshardSourceTaskTest.resumesAfterARollbackOfThePluginOfOneSlice`, and `reproductions/found/connections/partial-plugin-rollback-loses-tombstones`.

A [later design](../../design/kafka-slice-offsets.md) has replaced generations and this fix.
