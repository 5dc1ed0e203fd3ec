# Sequential fork/join tasks deadlocked

**Found by** a model's independent test of applications' threads.

**How it showed.** A task that joined a later one halted its node, and in a stored jar's initializer it blocked the start. A fork inside `computeIfAbsent` threw. Release 0.4.0 ran all three.

**Cause.** The [fix for other threads](other-threads-escape-limits.md) ran each task at its fork.

**Fix.** That rewriting is removed, since no order on one thread is equivalent to a pool.

**Cost.** A forked task has no limits, as in 0.4.0, but cannot use the context. By the code, a `join` is a wait that ignores the interrupt, so a long one is quarantined like a long JDK call.

**Tests.** `LimitBypassTest.runsDependentForkJoinTasks`; `runsForkedTaskOnCallingThread` is expected to fail.
