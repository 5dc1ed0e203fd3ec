# The calls for a failed shard disabled the partition lock

**Found by** independent testing of loans, by a model.

**Symptom.** While calls for a failed shard filled its limit, a third of the calls [with a key from a busy row](changing-row-keys.md) timed out, between healthy shards.

**Cause.** A call waited for the lock only while the parked calls of all owners together were below 7 MiB, which is less than one owner's limit.

**Fix.** The calls that wait for their own shard have a reserved share, like those of each owner.

**Limit.** Beyond that share, which is some hundred small calls, further ones still pass the lock.

**Test.** `FailedOwnerRowKeyTest`.
