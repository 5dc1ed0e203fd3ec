# `recover` omitted lost transaction IDs after fast clocks

**Found by** a model's review of the limits of [an earlier fix](recover-omits-half-applied-shards.md), and reproduced in the simulator.

**How it showed.** A shard committed a payment with clocks that were 20 s ahead, changed its leader, and was restored from copies. The reported range of lost IDs began after that payment.

**Cause.** `LocalHistory.findFirstLostId` took a term for an ancestor of the lost ones if it had a lower number and began at a lower ID. The copies' own term can have both.

**Fix.** A peer whose dependency is lost accepts no term of the copies. So each shard logs, for each peer, the latest term that has accepted its frames, and no later term counts as an ancestor.

**Cost.** One small system row for each peer, which is written once in a term with a batch that is logged anyway. It needs cluster version 3; copies without the row keep the old estimate.

**Test.** `LostCommitReportTest.namesLostTransactionOfTermWithFastClocks`.
