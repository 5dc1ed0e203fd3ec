# Writes to borrowed rows took their owner far beyond its row memory

**Found by** independent testing of loans, by a model.

**Symptom.** 40 concurrent calls that each inserted 4 MB into another shard left it at 4.9 times its limit. All shards of its
nodes then refused writes.

**Cause.** A grant said only whether the owner was full, and an owner cannot refuse a return.

**Fix.** A grant carries the owner's spare row memory, divided by its current borrowers. The borrower subtracts its unacknowledged
returns and each later one, and refuses calls that grow that owner's rows once nothing remains.

**Cost.** A return counts with its whole size, also if it only replaces values. So near the limit a growing call can get
`OVERLOADED` early, and succeeds when it is retried. The owner reserves nothing: each borrower can exceed its share by one call,
and the shares of borrowers that start one after another add up to more than the spare memory. Scheduled calls have [their own fix](scheduled-calls-exceed-row-memory.md).

**Test.** `LinkMemoryTest.refusesGrowthBeyondOwnersSpareMemoryAlthoughAllRowsAreGranted`.
