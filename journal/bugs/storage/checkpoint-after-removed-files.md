# A follower whose files were removed dropped its rows if a checkpoint was due

**Found by** `DamagedReplicaTest`, when the [shared runtime](../../design/node-runtime.md) changed the simulator's timing.

**Symptom.** After the files of both followers were removed, one failed with `NoSuchFileException`. A server then reopens it empty,
although it should keep its rows until a majority of others stores them.

**Cause.** Removed files count as a disk without space. `CheckpointScheduler` then deleted spare segments, or read the log to plan
an incremental checkpoint.

**Fix.** It starts nothing once the removal is known. [Another fix](disk-task-before-detected-removal.md) covers a task between the removal and its detection.

**Test.** `DamagedReplicaTest.keepsRowsInMemoryIfFilesOfMajorityAreRemoved`; three of its eight cases failed before.
