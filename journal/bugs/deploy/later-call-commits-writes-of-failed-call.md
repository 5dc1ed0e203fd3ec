# A later call committed the writes of a failed call

**Found by** a model's independent test of applications' threads.

**How it showed.** A function forked tasks that put a row, and threw. A later call ran them in `helpQuiesce`, and committed the row, for 20 of 20 `NOT_APPLIED` calls.

**Cause.** The shard's one `Transaction` was every call's context, and it checked only the thread. A context in a static field was thus valid in each later call too.

**Fix.** Each execution, also a repeated one of the same call, gets a new `ExecutionContext`, which forwards to the `Transaction` until that execution ends.
`Transaction` is no longer a context, so no function can receive it. A generation number in a reused object cannot work, since old and new references would be the same.
A scan returns a finished list, which has no access to the shard.

**Not covered.** A call of `helpQuiesce` still runs or awaits all tasks of the common pool, and their time counts toward its limits. Their exceptions stay in those tasks.
Cancelling pending tasks after a call was rejected by reasoning: threads share the pool's queues, and a later call can join a task that an initializer or a cache has kept.

**Cost.** 24 bytes of garbage for each execution. The leader's time per call in `scripts/benchmark-executor`, on a busy machine:

| Mix | Old/new, in ns |
|---|---|
| `sales` | 1278/1332, 1327/1350, 1395/1418 |
| `churn` | 2456/2603, 1920/1913 |

**Tests.** `ContextThreadTest.refusesContextOfFailedCallInLaterCall`, and `reproductions/found/jars/later-call-commits-writes-of-failed-call`.
