# A second rollback of the Kafka plugin lost tombstones

**Found by** a model's independent test of [the previous fix](kafka-count-change-after-rollback-replays.md).

**How it showed.** The new plugin ran two slices, the old one a single slice, and the new one two again. Only slice 0's worker was then rolled back and upgraded. Slice 1 took a snapshot, and 11 of 20 tombstones were missing.

**Cause.** The computed generation fell from 2 to 1. It depended on slice 0's offsets, which the old plugin overwrites. So did the fixes for a [whole](kafka-plugin-rollback-loses-tombstones.md) and a [partial](kafka-partial-rollback-loses-tombstones.md) rollback.

**Fix.** Generations are deleted. Each slice [compares its offset with the overlapping ones](../../design/kafka-slice-offsets.md) of other counts. That design lists the cost and the limits.

**Test.** `SliceOffsetsTest`, `HotshardSourceTaskTest.resumesAfterASecondRollbackOfThePluginOfOneSlice`, and `reproductions/found/result-files/second-plugin-rollback-loses-tombstones`.

The earlier cases in `HotshardSourceTaskTest` now use cursors with positions, and no longer expect a slice to wait for slice 0.
