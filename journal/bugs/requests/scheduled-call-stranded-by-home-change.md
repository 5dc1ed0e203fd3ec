# Scheduled calls never ran after a deploy had changed their home

**Found** by independent testing of the core, by a model. a1e7bf5d has it too.

**How it showed.** A deploy normalized a rare value of the home key. 17 of 30 due calls never ran, and `status` was healthy. The others ran in
another partition than the one that had scheduled them.

**Cause.** Decoding ran the new selector. If another shard served its result, the executor took the call for one of a range that had moved.

**Fix.** A call runs in the partition that its row names. If the function then accesses rows that it may not, it fails, and `status` shows that.

**Cost.** None.

**Test.** `ScheduledCallKeyTest.runsInTheSchedulingPartitionAfterADeployChangesItsHome`.

## Executing it in the new home

A call that needs a row of its new home that is not lendable still stays pending (`HomeForwardingTest`).

**Attempt.** Commit d669bd84 repeated a failed call in the home that the running version selects, if the same shard served it. The effects
committed with the deletion of the row, so the call could not run twice. On four shards:

- It reached 12 of 64 calls. The new homes of the others, and that of the known issue's test, were on other shards.
- It executed those 12 although each had been cancelled in its new home before it was due, and that transaction had committed.

So it was undone. `executesNoScheduledCallInTheHomeThatHasCancelledIt` fails with it.

**Why a transfer between shards has the same defect.** It was not built. After the deploy, the application's `cancel` also runs in the new
home. It finds no call of that partition, and stores nothing. Take two histories that differ only in whether a transaction has called
that `cancel`. All shards have the same scheduled calls and rows in both, and the call must run in one and must not in the other. No
rule that reads this state is right in both.

A fix must therefore make `cancel` store a record for each call that it does not find. It cannot tell such a call from one that has
run, or name the shard that has it, so nothing could delete that record. The cancellations that release 0.4.0 has committed have none.

A call that needs only lendable rows runs in its earlier home, and a `cancel` in the new home [does not stop it](cancel-in-new-home-misses-scheduled-call.md) either.
A pending call runs once a deploy restores its home.
