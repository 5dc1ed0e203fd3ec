# A retry executed twice after a deploy that ended a quarantine

**Found by** a review of the code, by a model.

**Symptom.** A request succeeded, its function's argument constructor was quarantined, and the deploy of the fix changed the home
partition. The retry executed again.

**Cause.** `ArgumentRunner` took the quarantine for a refusal of the arguments, so the old home partition was not asked.

**Fix.** When `VersionCloser` closes a version, all shards have left it. It now also stores the greatest timestamp of their results.
Up to that timestamp, or while the version is open, a call without a result in its current home gets `OVERLOADED` with `UNKNOWN`.
A newer ID executes. No clock takes part. `deploy` waits for the closing, so that it still ends a quarantine.

**Cost.** An ID from before the deploy that never executed stays refused while the quarantine lasts, so the call needs a new ID.
New IDs are refused until all shards have answered, and for the lead of the fastest clock whose IDs have executed. A deploy takes about
1 s longer, or 10 s while a shard is down.

**Failed attempts.** Refusing every ID within the old version's bound prevents all double executions. But the bound is at least 60 s
after the deploy, so new calls were refused too: `UninterruptibleFunctionTest` failed, and a deploy no longer ended a quarantine.
A shard cannot look an ID up without its partition, because memory and files hash the two together. That would need a scan or a new format.

The first fix compared the ID with the time at which the node began to run the new version. An ID from a fast clock still executed twice,
and we wrongly thought that it cannot be told from a new one. Independent testing, by a model, then showed the same with correct clocks:
after a deploy during which a shard was cut off, and after a restore into a cluster that had deployed the jar earlier.

**The same mistake in the HTTP front end.** It cannot look up the quarantined version's encoding. If the new version refused or changed the arguments, the
retry of an applied request got `NOT_APPLIED`, as independent testing showed. That outcome is now `UNKNOWN` (the two tests
`reportsUnknownOutcomeIfTheDeployThatEndsAQuarantine…`).

**A second double execution,** found by independent testing of that change, by a model. a1e7bf5d has it too. The front end skipped its lookup and left
the refusal to the shard, but retried that refusal until a 10 s quarantine had expired. The shard, which sees only the new constructor's values, then executed.
For an ID that the old version may have executed, the front end now only looks the call up (`executesNoRetryWhenTheQuarantineOfTheFirstAttemptsConstructorExpires`).

**A third,** found by independent testing of that fix, by a model. In a rolling replacement of `application.jar`, the other jar keeps executing after a node
has started, so the start separates no IDs (`executesNoRetryWhileTheConstructorOfAReplacedJarIsQuarantined`).

**A staged version.** A review of the code, by a model, found that a quarantined one counted as selecting no other home
(`FunctionRoutesTest.permitsTheStagedVersionOnlyIfItHasEncodedTheCall`). Independent testing found that these fixes let its quarantine refuse all new calls
after an interrupted deploy. It now keeps the timestamp of its earlier runs (`executesOnlyNewRequestsWhileAStagedConstructorIsQuarantined`).

**A regression,** found by independent testing of the fix, by a model. Each expiry check dropped the stored timestamp and stored a newer one, and so wrote a
deployment every minute. A closed entry now stays as it is (`RetainedVersionsTest.keepsLastExecutedIdOfClosedVersionInLaterExpiryChecks`).

**Tests.** `RetryAcrossVersionsTest`: `executesNoRetryWhileTheFirstAttemptsConstructorIsQuarantined` and
`executesNoRetryWithFutureIdWhileTheFirstAttemptsConstructorIsQuarantined` executed twice before.
