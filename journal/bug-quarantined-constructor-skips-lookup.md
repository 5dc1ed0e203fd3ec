# A retry executed twice after a deploy that ended a quarantine

**Found by** a review of the code, by a model.

**Symptom.** A request succeeded, its function's argument constructor was quarantined, and the deploy of the fix changed the home
partition. The retry executed again.

**Cause.** `ArgumentRunner` took the quarantine for a refusal of the arguments, so the old home partition was not asked.

**Fix (partial).** If the request ID is older than the running version on the shard's leader, and its current home has no result, the
call gets `OVERLOADED` with `UNKNOWN`. A newer ID executes.

**Cost.** An ID from before the deploy that never executed stays refused while the quarantine lasts, so the call needs a new ID.
A restart of the leader extends that to the IDs of up to about a minute after the deploy.

**Failed attempts.** Refusing every ID within the old version's bound prevents all double executions. But the bound is at least 60 s
after the deploy, so new calls were refused too: `UninterruptibleFunctionTest` failed, and a deploy no longer ended a quarantine.
A shard cannot look an ID up without its partition, because memory and files hash the two together. That would need a scan or a new format.

**Still open.** An ID whose timestamp is after the deploy by the leader's clock, although it executed before, can execute twice.

**The same mistake in the HTTP front end.** It cannot look up the quarantined version's encoding. If the new version refused or changed the arguments, the
retry of an applied request got `NOT_APPLIED`, as independent testing showed. That outcome is now `UNKNOWN` (the two tests
`reportsUnknownOutcomeIfTheDeployThatEndsAQuarantine…`).

**A second double execution,** found by independent testing of that change, by a model. a1e7bf5d has it too. The front end skipped its lookup and left
the refusal to the shard, but retried that refusal until a 10 s quarantine had expired. The shard, which sees only the new constructor's values, then executed.
For an ID that is older than its running version, the front end now only looks the call up (`executesNoRetryWhenTheQuarantineOfTheFirstAttemptsConstructorExpires`).

**A third,** found by independent testing of that fix, by a model. In a rolling replacement of `application.jar`, the other jar keeps executing after a node
has started, so the start separates no IDs. A configured jar now skips a quarantined version for no ID within that version's bound
(`executesNoRetryWhileTheConstructorOfAReplacedJarIsQuarantined`). New calls of that function are refused until the bound has passed.

**Tests.** `RetryAcrossVersionsTest`: `executesNoRetryWhileTheFirstAttemptsConstructorIsQuarantined` executed twice before.
`executesNoRetryWithFutureIdWhileTheFirstAttemptsConstructorIsQuarantined` is expected to fail.
