# A backup contained the images of moved ranges

**Found** by the authors' review of an earlier fix, by a model.

**Symptom.** After a move, a backup had the moved rows twice: 6,207 bytes for one row of 3,000.

**Cause.** A source keeps the [image](../recovery/recover-loses-moved-range.md) in its result store, and a backup copied all results.

**Fix.** `ShardImage` drops an image's parts, from the scan and from the log. The replica still reads and sends them.

**Test.** `BackupScenarioTest.omitsImageOfMovedRange`.
