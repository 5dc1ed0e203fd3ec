# A stored jar with a concurrent initializer did not load

**Found by** a model's independent test of applications' threads.

**How it showed.** After an upgrade from 0.4.0, the node never became ready: "the execution allocated more than 512 MiB".

**Cause.** Sequential execution moved the garbage of `mapConcurrent` to the loading thread's budget.

**Fix.** Sequential execution and `AllocationChecks` apply only in a call. A gatherer decides when it is evaluated, since a call can use a static one. The JDK's threads get an initializer's limit for estimates.

**Cost.** One JDK call of an initializer can exhaust the heap, as in 0.4.0.

**Test.** `LimitBypassTest.preservesThreadsOfInitializer`.
