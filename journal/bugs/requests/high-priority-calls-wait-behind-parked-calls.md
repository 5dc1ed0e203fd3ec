# `HIGH` calls of an isolated partition wait behind parked calls

**Open. Found by** a model that traced why `CrowdTest` failed with seed 6. In overload, the refunds' p99 is 350 to 670 ms in the simulator, against a limit of 250.
On a general shard, the same crowd stays below 230. bff32d59 has it too. Nothing was measured on real processes.

**Cause.** Priorities apply when a call leaves the queue. On an isolated shard every purchase borrows its wallet, so it is parked at once, which
costs almost nothing. While no refund is queued, the credit windows take that rate for the leader's capacity. In one trace, 10,617 purchases were parked
in 200 ms, where about 3,800 is sustainable. Parked calls resume in order, so refunds then got only half of the executor for 600 ms, and their own queue overflowed.
The simulator charges no CPU time for parking, so it probably overstates this. On the test's general shard, one purchase in eight executes at once.

**Not fixed.** A limit on parked `NORMAL` calls, or resuming by priority, changes the pacing of every sale. Either needs measurements on real servers.

**Test.** `CrowdTest.answersHighPriorityCallsOfIsolatedEventPromptly`, which is expected to fail.
