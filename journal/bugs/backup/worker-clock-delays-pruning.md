# A worker's wrong clock delayed the archive's pruning

**Found by** a model's independent test of erasure. With a worker's clock an hour ahead, a deleted value stayed an hour longer. By the code, a slow clock did the same.

**Cause.** Both of a base's times, the shard's and the worker's, had to precede one horizon. That was the earlier of the two clocks.

**Fix.** A base also precedes the retention period if the last base that the whole slice has reached follows it by that period on both clocks (`RetentionPeriod`). An offset cancels out, and one clock that steps still deletes nothing.

Comparing the base with the worker's present time was rejected: after a long outage, only the shard's clock would protect the restorable times.

**Limit.** With a wrong clock, the pruning waits for a further base, so bases are then [twice as frequent](../storage/erasure-bounds-conflict.md). A worker whose clock is wrong by over a minute records no spare period, so a stopped spare shard then retains the log.

**Tests.** `CatalogEditorTest.prunesBasesOfAWorkerWithAWrongClock` and `prunesNothingBecauseOfAStepOfOneClock`.
