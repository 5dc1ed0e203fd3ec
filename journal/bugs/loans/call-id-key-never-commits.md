# A call whose borrowed key was a scheduled call's ID never committed

**Found by** independent testing of the core, by a model.

**Symptom.** A function scheduled a call, and used its `callId` as the key of a row on another shard. It timed out on an idle cluster.
Beside it, sequential writes to its home partition fell from 352 to 23 in 3 s.

**Cause.** Each execution allocated a new ID, and so needed another row. The [partition lock](changing-row-keys.md) took that for a
dependence on busy rows, and the call requested the lock again after every timeout. The blocked partition was a regression of that lock.

**Fix.** Once its keys have changed twice, a call keeps the IDs of its scheduled calls (`RetainedIds`). They stay unique, since only one
execution commits. A holder whose keys change eight times releases the lock, and waits 1 s, then four times as long each time, before it requests it again.
A first version doubled from 0.5 s, and still cost the partition a quarter of its calls.

**Two gaps,** found by independent testing of that fix, by a model. It kept one range of IDs, so a call that scheduled again only after a loan lost
its first ID; it now keeps every range. And the time of an overdue scheduled call was raised to the present even in an execution at a predicted
time, which hid a key's dependence on the time.

**Rejected.** Keeping the IDs of every call would add work to each hold of a sale.

**Limit.** A random key for a row on another shard can never commit. Such a call [does not take the lock](random-key-calls-hold-partition-lock.md).

**Tests.** All of `UnstableRowKeyTest` fail without their fixes.
