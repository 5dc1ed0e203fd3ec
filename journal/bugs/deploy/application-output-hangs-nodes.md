# A function that printed hung its nodes behind a stalled log collector

**Found by** independent testing of [the fix for exports](application-output-in-export.md), by a model.

**Symptom.** A function called `System.out.println` while the collectors did not read. The leader blocked, and so did its successor on
the retry. All shards were unavailable until the collectors read again.

**Cause.** [The queue for the log](../operations/stalled-log.md) replaced only `System.err`.

**Fix.** On a node, `System.out` is the same queue, so an application's output is part of the log.

**A regression of this fix,** found by independent testing of it, by a model: a function that closed `System.out` then ended the node's log. The
stream now ignores `close`.

**Tests.** `StalledLogTest`: `servesFunctionThatPrintsWhileItsPipeIsFull` and `keepsLoggingAfterApplicationClosesTheStream`.
