# A retry executed twice while an earlier version's constructor timed out

**Found by** a review of the code, by a model.

**Symptom.** A request succeeded, and its argument constructor exceeded the CPU limit in the retry. After a deploy with another home
partition, the retry executed again. After one with a stricter constructor, and over HTTP also without a deploy, it got
`INVALID_ARGUMENT` with `NOT_APPLIED`.

**Cause.** After a function's first three timeouts on a node, `ArgumentRunner` took a timeout for a refusal of the arguments. But CPU
time varies between executions, so that version can have executed the request.

**Fix.** If an earlier version exceeds its CPU time or allocation, the call gets `OVERLOADED` with `UNKNOWN`, and does not execute.
If the running version does so in an HTTP front end, a write's `INVALID_ARGUMENT` has the outcome `UNKNOWN`.

**Cost.** Arguments for which the replaced constructor always exceeds a limit need a request ID from about a minute after the deploy of its fix.

**Limit.** A quarantined constructor has [its own entry](quarantined-constructor-skips-lookup.md).

**Tests.** `RetryAcrossVersionsTest`: `reportsUnknownOutcomeWhileTheFirstAttemptsConstructorTimesOut`,
`executesNoJavaRetryWhileTheFirstAttemptsConstructorTimesOut`.
