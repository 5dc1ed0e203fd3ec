# `function resume` during a staged rollback resumed the withdrawn version

**Found by** a model's reading of [the earlier fix](resume-overtakes-rollback.md). Tests then showed it.

**Cause.** `PauseTracker` compared the catalog with the release that the shards run, which is still the withdrawn one while the rollback is only staged.

**Fix.** A node keeps the paused names until it runs the staged release. It passes on the revision at once, so its shards serve, and confirm a new pause.
A restart loses those names, so the command also waits up to 30 s for the shards' switch, and otherwise fails without a change.

**Rejected.** Executing nothing after a restart until the staged release runs: a release that cannot be loaded would stop each node that restarts.

**Cost.** No function can be resumed while a deploy cannot leave its first phase. Another deploy replaces that one.

**Tests.** `PauseTrackerTest.keepsPauseWhileRollbackIsOnlyStaged` and `ShardConfirmationTest.resumesNothingWhileReleaseIsOnlyStaged`.
