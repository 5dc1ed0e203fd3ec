# A cancelled scheduled call runs after a deploy that changes its home

**Found** by a model's independent test of deploys (`found/retentions/cancel-in-new-home-misses-scheduled-call`). Release 0.4.0 has it too.

**How it showed.** An application scheduled 16 charges in the queue `userId % 4`, and a deploy changed that home to `userId % 8`. All 16
cancellations committed before the due time, and 8 charges executed.

**Cause.** A scheduled call [keeps its earlier home](scheduled-call-stranded-by-home-change.md), while the function that cancels it runs in the
new one. `cancel` deletes only a call of its own home, and does nothing otherwise. A `ScheduledCall` has a time and an ID, but no home.

**Attempt.** Commit fadf6484 made `cancel` throw, in a function with a computed home, if the call could be pending elsewhere: if its row was in
another home on this shard, or if it had no row here, was not due and had another shard's ID. In the simulator:

- After the deploy, no call with a committed cancellation executed. Without the attempt, all 64 did. The calls still ran, since the cancellations failed.
- Without any deploy, 15 of 64 repeated cancellations failed after a range move. For the new owner, a call that was cancelled before the move
  looks like one that is pending on the former owner.

Such a transaction would fail until the call's due time, which can be months away, in an application that never changes a home. The check also
cannot see an overdue call on another shard, or one that has moved away from the shard that issued its ID. So it was undone. The bug is open.

**What a fix needs.** `cancel` must reach the shard that has the call, and commit there atomically with the caller, as a loan does for a row.
That needs the home in `ScheduledCall`, which applications store in their rows, or a query of all shards. Neither was built.

**Workaround.** The cancelling function marks a row, and the scheduled function checks that row before it acts.

**Test.** `ScheduledCallCancellationTest.executesNoCallWhoseCancellationHasCommittedInItsNewHome` is expected to fail.
`acceptsRepeatedCancellationAfterARangeMove` fails with the attempt.
