# An unavailable shard stopped scheduled transfers between two others

**Found by:** a model's independent test of scheduled calls.

**Symptom.** While calls waited for shards 0 and 3, a call that needed shards 1 and 2 did not run.

**Cause.** `DueCallShares` identified a set of shards by the sum of their IDs.

**Fix.** A hash of the sorted IDs identifies the set. Only while 256 shares are in use do further sets have a common one.

**Cost.** The minimum sizes of the shares of sets add up to 4 MiB for each shard, instead of 1 MiB.

**Test.** `DueCallSharesTest`.
