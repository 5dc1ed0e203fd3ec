# A large outbox ended every later leader of its shard

**Found by** independent testing of loans, by a model.

**Symptom.** An owner paused for 6 s left 460 MB in a borrower's outbox. Each new leader of the borrower then halted with
`OutOfMemoryError`, also after restarts, and the acknowledged rows stayed lent.

**Cause.** Nothing bounded the outbox, and a new leader copied all of it to the heap twice. So did a rebuilt stream, the answer to
a fence and a backup. An owner with a pending fence kept all returns on its heap too.

**Fix.**

- The heap has one reference for each entry, and the link reads the content within its window. Each repeated entry is
  acknowledged by itself. A new leader reads 16 MiB for each timer tick, so that a large outbox does not cost it its term.
- Calls wait while their owner has 48 MiB unacknowledged. They claim an `OutboxGate` like a missing row, so the hold timeout and
  wound-wait apply, and the executor never waits for an acknowledgement that could be behind a grant.
- A fenced owner drops the returns that it has no capacity for, and requests them again. It cannot leave them in the stream,
  because the fence's reply is behind them.
- A return stops between two loans when the open batch is oversized, and continues in the next.

A limit of 16 MiB was tried first. `LimitScenarioTest.keepsBatchOfManyReturnsWithinFrameLimit` expects 36 MB of calls to finish
while their owner gets no return, so the limit was raised.

**Cost.** Above the limit, read-only calls wait too, and a waiting call can have to borrow its rows again.

**Tests.** `ReleasedLargeLoansTest` starts on files that a1e7bf5d wrote. `LinkMemoryTest`:
`delaysOnlyCallsOfOwnerWhoseOutboxIsFull`, `repeatsOutboxOneWindowAtATimeAfterFailover` and
`dropsReturnsThatPrecedeFenceReplyAndRequestsThemAgain`.
