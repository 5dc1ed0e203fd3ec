# The acquires of abandoned calls filled two kinds of heap

**Found by** independent testing of the core, by a model. It is a regression of [ending abandoned waiters](abandoned-and-starving-waiters.md), and was never released.

**Symptom.** Clients with short timeouts kept calling a function that borrows from two shards. While one owner was down, the heap of the
healthy borrower's leader grew by 3 to 5 MB/s. While it waited for a fence, the owner's grew by 6 MB/s. Either node exited within five minutes.

**Cause.** Only the limit of parked calls had bounded the acquires. An abandoned call freed its share, but its acquire stayed in the
borrower's `SendBuffer`, or among the owner's deferred messages.

**Fix.** An abandoned call stays parked while a link keeps one of its acquires. An owner charges deferred acquires like deferred returns, drops
them without capacity, and has the borrower repeat the pending ones after the wait.

**A regression of this fix,** found by independent testing of it, by a model. A call counts against the owner of one missing row, which could be a healthy
one whose row the failed shard had borrowed. The kept calls then blocked all loans from that owner. An abandoned call now keeps only the claims with
unacknowledged acquires (`borrowsFromHealthyOwnerWhileAbandonedCallsStayForUnresponsiveOne`).

**Rejected.** Counting withdrawn acquires until the owner answers needs a probe, since an acquire of a busy row gets no answer. It would also bound the
owner's heap only for each borrower.

**Cost.** While an owner is unresponsive, further calls for its rows get `OVERLOADED` once the limit is full, as calls with one owner always did.

**Tests.** `LinkMemoryTest`: `boundsAcquiresOfAbandonedCallsForUnresponsiveOwner` and `dropsAcquiresThatPrecedeFenceReplyAndRequestsThePendingOnesAgain`.
