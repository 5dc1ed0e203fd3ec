# Scheduled calls ignored the partition lock

**Found by:** the project's own simulator test.

**Symptom.** Calls timed out while a scheduled call changed the row that selects their borrowed rows in each millisecond.

**Cause.** `DueCallExecutor` did not consult the lock.

**Fix.** A due call that would commit in a locked partition suspends its partition's queue until the lock is released, so the order is kept.

**Cost.** Such calls start up to 250 ms late, like other writes. A backlog waits [only once](partition-lock-starves-late-scheduled-calls.md).

**Test.** `ChangingRowKeyTest.commitsBesideScheduledCallsThatChangeItsPartition`.
