# Resizing made the directory depend on one zone

**Found by** a model's independent test of consensus.

**Symptom.** After a removal, two of the directory's four voters were in one zone. Five voters in the zones a, a, a, b and c had the same effect.

**Cause.** The directory's size ignored zones, and nothing shrank it.

**Fix.** `init` and the controller select three replicas if only that survives the loss of a zone. `DirectoryResizer` drops a replica only while all are intact and a zone is critical.

**Cost.** Such a directory tolerates one failed node, as its shards do.

**Test.** `ZonePolicyTest.shrinksDirectoryAfterRemovalLeavesHalfOfItInOneZone` and `keepsThreeDirectoryReplicasUntilFiveCanSurviveZoneLoss`.
