# A backup's request failed a replica that was loading a checkpoint

**Found by** the simulator, with seed 4400163 of `list-append-control`.

**Symptom.** A follower failed with "the row store is closed".

**Cause.** `BackupService` closed its sessions during such a load only after it had handled the requests, one of which opened a session and read the rows.

**Fix.** It closes them first, and refuses new ones until the load has ended.

**Cost.** None.

**Test.** `CheckpointSpaceTest.refusesBackupSessionWhileFollowerLoadsCheckpoint`.
