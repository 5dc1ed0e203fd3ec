# The partition lock starved late scheduled calls

**Found by:** a model's independent test of scheduled calls.

**Symptom.** After a pause of 2 s beside a stream of bids, one scheduled call ran for each bid, and the backlog grew until the bids stopped. Release 0.4.0 did not have this bug.

**Cause.** The start of a call that was over 1 s late ended its queue's exemption from the lock, so the next call waited for the next holder.

**Fix.** All calls that were due when their queue resumed keep the exemption.

**Cost.** A backlog waits for one holder only. Until it ends, it can change the keys of later holders, which can then time out, as in 0.4.0.

**Test.** `ChangingRowKeyTest.completesLateScheduledCallsBesideStreamOfLockHolders` and `DueCallDispatcherTest.exemptsAllLateCallsFromLockAfterOneWait`.
