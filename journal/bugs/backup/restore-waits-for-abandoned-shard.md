# A repeated restore waited for an abandoned shard

**Found by** independent testing of restores, by a model. It was never released.

**Symptom.** The command and a node were killed while the restore added a shard. The next restore failed after 60 s, and the third succeeded.

**Cause.** It listed the shards once, and kept asking the new one after the controller had abandoned it.

**Fix.** Each attempt skips a shard that has no replicas by then. The loading still starts only if every range has an owner that has answered.

**Test.** `UnlistedIsolationRestoreTest.skipsShardOfInterruptedRestoreOnceItIsAbandoned`.
