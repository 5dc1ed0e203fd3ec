# After `connectToPartition`, bulk calls with the admin token were denied

**Found by** independent testing, by a model.

**Symptom.** Every bulk call to an isolated partition failed with `PERMISSION_DENIED`.

**Cause.** A client that expects a crowd selects a relay by itself, and a relayed call has only an application's rights.

**Fix.** A shard's first bulk call makes `DestinationTracker` leave the relay and stop selecting one by itself.

**Cost.** That client's other calls to the shard go to the leader too, as those of any administrator do.

**Test.** `ExpectedCrowdTest.sendsBulkCallToLeader`.
