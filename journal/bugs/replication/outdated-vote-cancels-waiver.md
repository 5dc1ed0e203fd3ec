# A running outdated replica blocked `recover --destroyed-nodes`

**Found by** a model's independent test of consensus.

**How it showed.** After a full stop, one node started on an old copy, and the operator declared it destroyed. The two intact replicas started hundreds of elections and won none.

**Cause.** A waiver counts only if all votes carry it. The declared node gets no waiver, and its vote arrived first.

**Fix.** `Candidate.isQuorum` ignores the waiver of an excluded voter. That vote counts toward no quorum, so this equals its loss, which the protocol tolerates.

**Cost.** None.

**Test.** `WaivedVoterTest.waivesOutdatedVoterThatVotesFirst`.
