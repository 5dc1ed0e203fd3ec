# A standby deleted a base that the active worker then recorded

**Found by** a model's independent test of the archive's slices. After the store had been full for 10 s, `archive status` named a damaged base.

**Cause.** A worker that could not write deleted all unrecorded bases, although it did not own the slice yet.

**Fix.** Until it has written, it deletes only expired objects. It deletes unrecorded bases once its write has timed out, when the other worker's earlier write has too. So the leftovers of a crash cannot keep a store full.

**Cost.** Such leftovers stay for a minute longer. A worker that is suspended for that minute can still lose its pending base.

**Test.** `ArchiveFaultTest.keepsTheUnrecordedBaseOfAnotherWorkerUntilThatHasTimedOut`.
