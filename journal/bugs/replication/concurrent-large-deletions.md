# Concurrent large deletions exhausted a node's heap

**Found by** a model's independent test of large log entries. 0.4.0 has it too.

**Symptom.** Scheduled calls on 12 shards were due together, and each deleted 65,000 rows with the longest keys. A node with `-Xmx512m` halted with
`OutOfMemoryError`. One node with the default heap halted after 20 such calls on 16 shards.

**Cause.** Each account of the [memory budget](../../design/memory-budget.md) may exceed its pool by one unit of work, which was assumed to be small.
Such a deletion is one unit of 50 MB, and its batch's buffer doubled up to 64 MiB and was then copied. Every leader of a node could do that at once.

**Fix.** A `HeapLease` has no reservation, so all leases of a pool together exceed its shared half by one unit. `DeletionAdmission` measures a write set
that has deletions and about 4,000 rows or more. Above 4 MiB, it leases those bytes until the commit, and grows the batch once. Without the lease:

- A client's call gets `OVERLOADED`.
- A scheduled call stays pending with the later calls of its partition, as on a full disk. Its leader reserves the bytes before it repeats the call,
  because all waiting leaders would otherwise execute theirs again after each release.

**Cost.** A node commits one of the largest deletions at a time, and a refused call executes again. A shard that cannot commit one delays those of the
node's other shards until it commits or its leader steps down. Other calls pay one comparison.

**Tests.** `LargeEntryMemoryTest` covers both kinds of call.
