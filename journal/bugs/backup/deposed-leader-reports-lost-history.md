# A deposed leader ended the change feed with `HISTORY_LOST`

**Found by** `scripts/simulate list-append 61005981` at e705ca5a, one of 11,500 new seeds. No commit was lost.

**Cause.** A leader's rows include its uncommitted batches, and `ChangeSource` compared the cursor with those rows. A leader that was cut off, and had yet to
step down, held batches at indexes 40 and 41. Its successor had committed other entries there, and the consumer's cursor was at 41. That looked like a
recovery that had replaced them. The error is final, so the consumer would have needed a snapshot. The archive uses the same check, and would have taken a new base.

**Fix.** A conflict counts only if the replica has committed its log through the cursor or through its rows, or if it lacks the cursor's batch
although its rows are of a later term. Otherwise the replica answers `UNAVAILABLE`, and the consumer asks another.

**Examined and left.** An uncommitted arrival of a move gives a cursor no position, since `PageBuilder` removes it from each cursor that still has its handoff.

**Test.** `ChangeFeedScenarioTest.reportsNoLossBecauseOfBatchesThatADeposedLeaderCannotCommit`.
