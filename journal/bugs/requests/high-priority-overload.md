# A shard recovered late from an overload of slow `HIGH` calls

**Found by** independent testing of clients, by a model. It was a regression of [the minimum `HIGH` windows](high-priority-latency.md).

**How it showed.** 1,000 clients sent a `HIGH` function of 0.7 ms at twice its capacity. Calls then waited for their whole timeout of 10 s, and
those that started 2 to 5 s after the overload had a p99 of about 2 s.

**Cause.** The minimum windows ignored the cost of a call. They admitted up to 9,000 calls to the queues of the relays and the leader, where
nothing sheds a call or serves the newest first.

**Fix.** A receiver whose `HIGH` queue has not been empty for 300 ms issues only the measured windows, until 5 s after that ends. On the
same real nodes the p99 after the overload was then 7 and 8 ms, and 4.7 and 4.9 s during it, as before the minimum windows.

**Cost.** An outage of over 300 ms also suspends the minimum windows at its relays for 5 s.

**Rejected by reasoning.** A minimum that all clients together can use within a target delay is about one call for each, which was too little.

**Test.** `StreamReceiverTest.keepsBacklogOfHighPriorityOverloadAtSendersAndThenRestoresMinimumCredit`, in which 1,213 calls were queued without the fix.
