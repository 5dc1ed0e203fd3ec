# Two failures in a row erased the hot partition

**Found by** independent testing of the console in a browser, by a model.

**Symptom.** After the hot leader was killed, and a follower within a second, neither the console nor `status` listed the hot partition.

**Cause.** The interim leader had not completed a window of measurement. It sent its empty list, which deleted every node's copy.

**Fix.** A leader deletes the copies only after 5 s of its own term without a hot partition. Until it has a measurement, the
console and `status` list its copy from the earlier term.

**Cost.** A partition that cooled less than 5 s before an outage is listed during it, with its last rate.

**Test.** `HotPartitionCopiesTest` and `ConsoleFiguresTest.listsHotPartitionOfEarlierTermUntilLeaderDeletesItsCopy`.
