# A shard's majority stayed in one zone

**Found by** the history check's scenario `zones`.

**Symptom.** A repair during a zone's outage left two of three replicas in another zone. They were still there 96 s later, when that zone failed.

**Cause.** By the code, the move back counted as balancing, which waits while any node appears or disappears, and for any operation of any shard.

**Fix.** A shard with a critical zone waits only for its destination to have been live, and for other copies that can progress.

**Cost.** A copy can now start while an unrelated node is unstable.

**Test.** `ZonePolicyTest.leavesCriticalZoneWhileAnotherNodeKeepsFailing` and `leavesCriticalZoneWhileAnotherShardCannotBeCreated`.
