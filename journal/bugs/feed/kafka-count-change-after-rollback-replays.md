# An earlier slice count replayed changes after a rollback of the Kafka plugin

**Found by** a model's second independent test of the feed and of batches. Rows returned to older values.

**Cause.** Release 0.4.0's plugin overwrote the latest generation, so `SliceOffsets` took the previous count's for the latest.

**Fix.** A count continues its generation only if the other counts' legacy offsets still match its `legacyChecksum`, or none remain. Otherwise it starts a snapshot.

**Cost.** Deleting the legacy offsets of only some of the other counts also starts a snapshot.

**Test.** `HotshardSourceTaskTest.startsSnapshotForEarlierSliceCountAfterARollbackOfThePlugin`, and `reproductions/found/batches/count-change-after-plugin-rollback-replays-changes`.

A [later design](../../design/kafka-slice-offsets.md) has replaced generations and this fix.
