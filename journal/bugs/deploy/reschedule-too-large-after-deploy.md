# A scheduled call at the size limit could not reschedule itself after a deploy

**Found by** a review of the code, by a model.

**Symptom.** A scheduled call with 256 KiB of arguments scheduled itself with the same arguments. After a deploy had appended an
optional argument, each execution failed with `TOO_LARGE`.

**Cause.** Each appended null takes one byte. [Requests](retry-too-large-after-deploy.md) omit those above the limit, but `Scheduler` did not.

**Fix.** `Scheduler.encodeCall` omits them too. The decoder already takes missing optional arguments for null, so no format changes.

**Limit.** If a constructor replaces the null with a default, the function passes more than 256 KiB of values, so `TOO_LARGE` is the
documented answer. The call stays pending, counts as failing, and runs after a deploy without the default
(`keepsCallPendingWhileDefaultValueExceedsLimit`).

**Test.** `ScheduledArgumentLimitTest`.
