# `isolate` was refused although suitable nodes existed

**Found by** a model's independent tests of on-sales and of consensus.

**Symptom.** The command failed while a spare shard had an arbiter, always with four replicas in three zones, and repeatedly on nodes that could not reach each other.

**Cause.** Only the first spare shard was tried. Any three zones counted as enough to avoid a critical one. An abandoned creation left no record.

**Fix.** All spares and then a new shard are tried. `ZoneSpread` computes whether the replica count fits the zones. The controller ranks the nodes of recent failed creations last.

**Cost.** After a failed creation, new shards can avoid reserved nodes for 15 repair delays. A new controller forgets the failures.

**Test.** `ZonePolicyTest.isolatesOnNewShardWhileArbiterOfSpareHasLastNodeOfZone`, `isolatesWithFourReplicasInThreeZones` and `repeatsIsolationOnOtherNodes`.
