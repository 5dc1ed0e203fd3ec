# Returning to an earlier slice count replayed old changes into Kafka

**Found by** a model's independent test of the Kafka connector.

**How it showed.** With the slice counts 1, 2 and 1, a wallet's topic had the balances 200, 300, 400, 200, 300, 400, and no third snapshot.

**Cause.** Kafka keeps the offset of every slice `I/N`, and a task resumed whichever it found.

**Fix** (`SliceOffsets`). An offset has a generation. A starting task reads the offsets of slice 0 of all 4,096 counts. If its own count has the greatest
generation it resumes, and otherwise it starts the next one with a snapshot. Other slices write nothing until slice 0 has stored the generation, so those offsets
show every count that has delivered a change.

Offsets of release 0.4.0 have no generation. They resume, as generation 1, while no count has one. A count that is changed in the same restart as the plugin
therefore behaves as before, since nothing says which count ran last.

**Cost.** Without exactly-once settings, the other slices start one `offset.flush.interval.ms` later: at first, after a change of the count, and after the upgrade.

**Test.** `HotshardSourceTaskTest.startsSnapshotAfterReturningToEarlierSliceCount`.

A [later design](../../design/kafka-slice-offsets.md) has replaced generations and this fix.
