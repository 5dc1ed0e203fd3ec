# A rollback and another upgrade of the Kafka plugin lost tombstones

**Found by** a model's independent test, from the code. The test below reproduced it.

**Cause.** Release 0.4.0's plugin stores offsets without a [generation](kafka-earlier-slice-count.md). If an earlier slice count had one, the next upgrade took them for outdated, and started a snapshot.

**Fix.** Each offset has a checksum of the other counts' offsets without a generation. If the latest generation's checksum no longer matches, the old plugin has run since, and its offsets are resumed.

**Cost.** Two more fields in an offset.

**Test.** `HotshardSourceTaskTest.resumesAfterARollbackAndAnotherUpgradeOfThePlugin`.

A [later design](../../design/kafka-slice-offsets.md) has replaced generations and this fix.
