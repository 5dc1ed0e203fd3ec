# Code on other threads, and waits, escaped the limits

**Found by** a model's independent test of the clients and limits.

**How it showed.** A loop in `Gatherers.mapConcurrent` blocked each leader in turn. No node exited, and nothing was quarantined.

**Cause.** The loop's thread had no budget, and the shard's thread waited without CPU time. `DelayQueue.take` and pipes did the same.

**Fix.** In a call, `mapConcurrent` and the bulk operations of `ConcurrentHashMap` run on the calling thread. A tick in which
the application waits counts as CPU time, and at the limit the watchdog interrupts the thread. The first version also counted waits for the server's log, which are not the function's fault.

**Cost.** Such functions lose their parallelism.

**Not covered.** A [fork/join task](sequential-tasks-deadlock.md), a `SubmissionPublisher` or a class that only reflection reaches can still use a thread without a budget, but not the context.
By the code, a wait that ignores the interrupt is quarantined like a long JDK call.

**Tests.** `LimitBypassTest.runsParallelOperationOnCallingThread`, `interruptsWait` and `doesNotChargeWaitInServerCode`.
