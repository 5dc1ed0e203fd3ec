# Retained jars filled the heap, and the nodes could not start again

**Found by** independent testing of functions and of upgrades, by a model.

**Symptom.** The 16th deploy of a jar that expands to 61 MB timed out, and after a restart no shard opened. A node of the
first release with 40 deploys ended with `OutOfMemoryError` at its first start after the upgrade.

**Cause.** Every version of the last 24 hours was loaded at each start, and its class loader held the whole expanded jar.

**Fix.** A start loads only the running versions. `VersionCache` loads another when a request ID needs it, and unloads the
oldest above 96 MiB. A replaced version drops its jar's content (`JarEntries`), and is charged what its initialization
allocated plus eight times its class files, for metaspace and code. One load serves all waiting calls, so a call that
needs more versions than fit sees them one after another. `backup` likewise holds one part of a jar at a time.

**Cost.** The first retry after a start waits for the load. If more versions were deployed within a minute than fit, new
writes wait for loads until that minute has passed, and can get `OVERLOADED`. The charge is an estimate, since Java cannot
measure what a class loader retains, and one version is kept even if it exceeds the limit.

**Tests.** `RetryAcrossVersionsTest.answersRetriesOfManyLargeJarsInBoundedHeap` exceeded its limit before.
`VersionCacheTest` checks that the class loaders are collected.
