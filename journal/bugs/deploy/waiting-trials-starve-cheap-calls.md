# Calls that time out by waiting starve the function's cheap calls

**Found by** a model's independent test of applications' threads.

**How it showed.** Beside eight callers that waited in ever new partitions, the function's cheap calls had gaps of many seconds.

**Cause.** Only a step aborts a [trial](timeouts-refuse-other-partitions.md), so a waiting one takes the whole limit.

**Open.** No fix was tried. The watchdog could end the wait only after two ticks, which would still exhaust the thread's share for trials.

**Test.** `reproductions/found/threads/waiting-trials-starve-cheap-calls` is expected to fail.
