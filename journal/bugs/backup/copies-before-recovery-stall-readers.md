# Copies from before a recovery stalled the archive and the change feed

**Found by** a model's independent test of the archive's slices. The lag grew without a warning, and a feed's cursor waited without `HISTORY_LOST`.

**Cause.** The reader's term, IDs and index were all ahead of the restored shard's, so every replica appeared to lag.

**Fix.** A replica that lacks the cursor's term refuses the read, which leads the reader to the leader. That reports the loss once a quorum has confirmed its leadership after the cursor's arrival (`LostTermDetector`).
A deposed leader gets no such confirmation.

**Cost.** After an election, a follower in the previous term refuses a newer cursor instead of waiting for 100 ms.

**Test.** `FeedAvailabilityTest.reportsTheLossOfARecoveryAfterARestoreOfEarlierCopies`. The archive reads through the same check.
