# A cluster that was created again erased the archive's isolations

**Found by** a model's independent test of the archive. Release 0.4.0 has it too.

**How it showed.** The worker refused the new cluster, but every cut then restored without the old cluster's isolations.

**Cause.** Each catalog stores the present directory's isolations, and the worker writes catalogs until a base of shard 0 shows that the cluster is another.

**Fix.** The catalog keeps its isolations while the log of shard 0 does not continue. No later time is restorable then.

**Tests.** `ArchiveShardLifecycleTest.keepsIsolationsWhenTheClusterIsCreatedAgain`, and `reproductions/found/releases/recreated-cluster-erases-isolations`.
