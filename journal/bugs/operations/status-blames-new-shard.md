# `status` advised `recover` for a shard that was being created

**Found by** independent testing, by a model.

**Symptom.** After a node's restart during `isolate`, the verdict was `UNAVAILABLE` with "empty, damaged or outdated" replicas, until
the controller abandoned the new shard. No call was affected.

**Cause.** The assessment did not distinguish a shard that has never had a leader or a range.

**Fix.** Such a shard is reported as being created, with `DEGRADED`. `WARNING` would count as healthy, and callers that wait for
health expect the new shard to have a leader.

**Cost.** None.

**Test.** `ProgressVerdictTest.reportsNewShardWithoutLeaderAsBeingCreated`.
