# Suspicions about backups and the archive

**Found by** models' reviews of the code. Each fix has a test that failed without it.

| Bug | Fix | Test |
|---|---|---|
| A worker deleted a jar that it could not read, and a failed write then left no cut its application. | It overwrites the object atomically. | `ArchiveDisasterTest.keepsAnIntactJarWhileTheStoreFailsToReadAndCreateIt` |
| A backup compared only the index of a barrier, which a deposed leader's scan can exceed. | The copy must include the barrier's position. The test lowers the index, since no attempt produced such a scan. | `BackupScenarioTest.includesTheTermOfABarrierWhoseIndexTheCopyHasPassed` |
| A worker that resumed after a long suspension could write the numbers of deleted objects, and report a current time. | It stands by once its deletion step lists later objects. | `ArchiveDisasterTest.supersedesASuspendedWorkerThatReusesTheNumberOfADeletedObject` |
| The SDK retries neither S3's 409 nor a truncated listing. | The store makes four attempts. | `S3ObjectStoreTest` |

Earlier fixes had settled these, as the code and the named tests show:

| Suspicion | Evidence |
|---|---|
| Throttling counts as damage. | `S3ObjectStoreTest.reportsNoDamageIfOneObjectIsThrottled`. The manual now also asks for a healthy store before any deletion. |
| A repeated restore trusts one shard's list of sources. | `Restorer.listPendingSources` asks every owner. |
| An abandonment is permanent. | `ArchiveShardLifecycleTest.needsAnAbandonedShardAgainOnceItsIdHasReplicas` |
| An outdated directory advances a used shard's time. | Its two tests `archivesNoTimeWithoutTheWritesOfAShardThatAnOutdatedDirectory...` |
| A repeated restore replaces a later deploy. | Its deploy calls `Restorer.requireUnfinishedRestore` before it stages the release. |
| A worker retries an expired session token forever. | `ArchiveRunner` exits after a minute without an object. |
