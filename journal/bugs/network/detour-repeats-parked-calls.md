# A client repeated waiting calls through a follower although the leader answered

**Found by** a model, in a trace of the loan messages behind the [retransmission storm](../loans/loan-retransmission-storm.md).

**Symptom.** A read that waited for a loan for over 350 ms was sent again about every 450 ms, also by a node's HTTP front end.
Reads have no request ID, so each copy borrowed the rows again, and delayed the other calls further.

**Cause.** A follower's offer started a detour once the leader had sent no reply to a call for 250 ms. The leader's answers to
probes did not count, so a parked call looked like a cut link.

**Fix.** After the leader has answered a probe, `DestinationTracker` counts its silence from the time of the next probe.

With 192 HTTP callers that read and write overlapping ranges of 4 MB through loans, the slowest call took 15.5 s before and 4.3 s
after (one run each; the second build had other fixes too). With 512 callers on one partition, the median was 5.2 s and the slowest 18.6 s.

**By design.** An attempt that is unanswered for 3 s is still repeated within the retry budget, and a repeated read borrows again. That is
the [documented retry](../../../client/README.md#retries): a probe's answer does not tell a parked call from a lost one (`RetryTest.repeatsAttemptThatLeaderLost`).

**Cost.** If the link is cut while all calls are parked, the detour starts up to 300 ms later.

**Test.** `SlowLinkDetourTest.takesDetourOnlyAfterLeaderStopsAnsweringProbes`.
