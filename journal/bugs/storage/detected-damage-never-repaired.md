# A replica that had found its own damage stayed damaged

**Found by** a model's independent test of elections. It was a regression of [the handover after a wrong checksum](wrong-checksum-stops-shard.md).

**How it showed.** A leader found a damaged log record while it rebuilt a follower, and handed over. `status` stayed healthy. After a restart of all nodes, the shard needed `recover`.

**Cause.** Nothing recorded the damage, and an idle shard takes its next checkpoint only after `maxLogAgeMs`.

**Fix.** A failed read for a follower makes a checkpoint due. It is written from memory, and replaces the rows file and all log files. This destroys no copy, and also repairs a bad sector.

Checkpoints share their result files, which memory cannot replace. A follower with a damaged one asks for a `RebuildPermit`, and then reopens and rejoins. The leader grants that only if
a verified quorum remains. This needs cluster version 3.

**Cost.** One checkpoint after such an error. It waits while the disk has no space for it.

**Tests.** `DamagedReplicaTest.handsOverIfCatchUpFindsWrongChecksumOnLeader`, `rebuildsFormerLeaderWithDamagedResultFile`, and `reproductions/found/elections/detected-damage-is-never-repaired`.
