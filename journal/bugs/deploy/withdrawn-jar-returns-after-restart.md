# After a rollback to the bundled application, a restart deployed the withdrawn jar

**Found** by a model's independent test of administration.

**How it showed.** One node's configuration named the jar that `deploy --rollback` had withdrawn. At its next start, the node deployed that jar to the cluster.

**Cause.** The rollback had the origin `CONFIGURATION`, so that a later release's bundled application could replace it. That enabled configured jars too.

**Fix.** Every rollback has the origin `COMMAND`. A bundled application can still replace a bundled one, and inherits that origin. No format changes. A rollback
that 0.4.0 has stored cannot be told from other configured versions, so it keeps the old rule until the next deploy.

The refusal of a rollback now also names a deploy from before 0.4.0 as a possible cause. A model's test of ordinary use had found all three given causes false.

**Tests.** `BundledApplicationTest.ignoresConfiguredJarAfterRollback`; `BundledRollbackTest`.
