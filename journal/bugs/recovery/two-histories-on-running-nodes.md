# `recover` left two histories although all nodes ran

**Found by** a model's independent test of durability.

**Symptom.** A replica with a damaged checkpoint and a compacted log conflicted with the recovered shard.

**Cause.** It reported no missing position, so it was neither forced nor abandoned, and its logged commits exceeded the winning log.

**Fix.** It reports its last commit as missing. The recovery abandons its files if no running replica has that commit.

**Cost.** None.

**Test.** `LogWithoutCheckpointTest.isUnusableInRecoveryOnlyIfNoOtherLogHasItsCommits`.
