# An outdated directory made a used shard look lost or spare

**Found by** a model's independent test of the archive. A shard that was created while the worker polled a cut-off node left a permanent gap. The tester also suspected that the archive
meanwhile listed times without that shard's acknowledged writes, which the simulator confirmed for a spare shard that was used again.

**Cause.** The proofs that a shard is lost or unused took any node's copy of the directory as current.

**Fix.** They use `fetchConfirmedState`: the state of the directory's leader, whose term a majority of its members has just reported. Without one, the archive lags.

**Cost.** While a slice has a lost shard or one without ranges, its worker asks the directory's members for their status once a second.

**Test.** The two `ArchiveShardLifecycleTest.archivesNoTimeWithoutTheWritesOf...` tests.
