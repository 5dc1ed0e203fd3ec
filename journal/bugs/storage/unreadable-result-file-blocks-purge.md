# Unreadable result files kept all others from being purged

**Found by** a model's independent test of erasure, as a suspicion that a unit test confirmed.

**Cause.** Each step of `ResultFilePurger` selected the first due files, however often their copies had failed.

**Fix.** A file whose copy has failed waits until no other file is due.

**Test.** `EvictedResultsTest.purgesOtherFilesWhileAWholeStepIsUnreadable`.
