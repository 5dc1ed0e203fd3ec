# A worker that could not reach one shard kept its standby waiting

**Found by** a model's independent test of the archive. The active worker was cut off from an isolated shard, which the standby could reach. The lag grew without end.

**Cause.** A standby waits until objects stop appearing. The worker still wrote those of its other shards, which made no time restorable.

**Fix.** After a minute without a needed shard, the worker writes nothing for 10 s (`StallMonitor`). A standby then takes over. An exit was rejected: it discards unfinished bases, and
a supervisor can restart the same worker before the standby notices.

**Cost.** If the shard itself is down, its return can find up to 10 s more lag, and two workers alternate every 70 s, which restarts unfinished bases.

**Test.** `ArchiveShardLifecycleTest.pausesLongEnoughForATakeoverIfANeededShardStaysUnreadable`.
