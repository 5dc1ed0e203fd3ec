# A replica with a slow disk or link was never promoted

**Found by** a model's review of the code. Another saw a demoted replica with an fsync of 700 ms stay "catching up" until the writes ended.

**Cause.** A follower counted as caught up within 256 entries. A busy leader appends more than that during one slow round trip.

**Fix.** For a change of voters, a follower also counts once it has finished four successive rounds within 3 s each (`ReplicationPace`). A handover still needs the 256 entries.

**Cost.** If the quorum needs the promoted replica, commits take as long as its round trip.

**Test.** `LearnerRateTest.promotesLearnerWhoseRoundTripKeepsItManyEntriesBehind`.
