# One partition's lock stopped the scheduled calls of others

**Found by:** a model's independent test of scheduled calls.

**Symptom.** With over 256 partitions whose calls were late, some calls of unlocked partitions were still pending after 20 s. Release 0.4.0 did not have this bug.

**Cause.** A call that met the lock suspended its queue, even the one that further partitions share.

**Fix.** A call whose partition has no queue of its own ignores the lock in its first execution.

**Cost.** Such a call can change the keys of the lock's holder, as in 0.4.0.

**Test.** `DueCallDispatcherTest.exemptsCallsWithoutOwnQueueFromLock`.
