# A wrong checksum on the leader stopped the shard

**Found by** a model's reading of the code. The simulator confirmed it.

**How it showed.** An intact follower restarted and needed old entries or the checkpoint, which were damaged on the leader. The shard then needed `recover`.

**Cause.** The leader [survived a read error](read-fault-stops-shard.md) there, but not a wrong checksum. Its restart left one verified replica, since the follower had not caught up.

**Fix.** In reads for a follower, damage counts as a read error. A leader that the quorum needs continues and hands over. Any other restarts as before.

A backup's read of the log still restarted its replica after a read error. It now gets a refusal, and the backup copies another replica.

**Cost.** The former leader kept its damaged file, until [a later fix](detected-damage-never-repaired.md).

**Limit.** A wrong checksum in a read for a call, a move, a backup or the feed still restarts the replica, which is how it gets repaired.

**Tests.** `DamagedReplicaTest.handsOverIfCatchUpFindsWrongChecksumOnLeader` and `BackupScenarioTest.restartsNoReplicaThatCannotReadItsLogForACopy`.
