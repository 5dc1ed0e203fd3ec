# A deposed leader reported a lost move

**Found by** code review, and in two runs of independent testing with paused nodes and slow disks, each by a model.

**Symptom.** A node logged the error `lacks the move behind`, although nothing was lost and `status` was healthy afterwards.

**Cause.** A leader that has been replaced, and does not know that yet, lacks the moves of its successor. `ConflictDetector` logged and
reported the conflict as soon as it saw the other shard's claim.

**Fix.** It does both only after the conflict has committed, as `PeerHistory` does. A deposed leader commits nothing. The leader still
stops serving the range at once.

**Test.** `RangeRecoveryScenarioTest.reportsNoConflictAsDeposedLeader`.
