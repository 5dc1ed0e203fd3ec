# Kafka slices waited silently for slice 0 after an upgrade

**Found by** a model's independent test, from the code. The test below reproduced it.

**Cause.** Every slice waited until slice 0 had stored a generation, so a failed slice 0 stopped all others.

**Fix.** A slice with a cursor to resume does not wait. One that needs a snapshot still does, and logs a warning each minute.

**Cost.** None.

**Test.** `HotshardSourceTaskTest.resumesASliceAfterAnUpgradeWithoutTheFirstSlice`.

A [later design](../../design/kafka-slice-offsets.md) has replaced generations and this fix.
