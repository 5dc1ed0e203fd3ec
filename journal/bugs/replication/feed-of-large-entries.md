# Consumers of large entries exhausted a node's heap

**Found by** a model's independent test of large log entries, after the [fix of oversized entries](oversized-entries.md) had made them readable.

**Symptom.** Eight slow HTTP streams of six deletions of 50 MB halted a node with the default heap. With `-Xmx512m`, one to four fast streams halted two of
three nodes.

**Cause.** A page holds a whole entry, and no pool counted it. A replica held five copies for each of two reads. A stream was assumed to take 1 MiB, but
kept a page of each shard, and made four copies of each.

**Fix.** Both take a `HeapLease` from the [memory budget](../../design/memory-budget.md).

- `ReadAdmission` leases the entries of a read above 4 MiB before they are loaded, for the feed and the archive. Without the lease, the replica sends a
  retryable refusal. An empty page would have reset the consumer's timeout, which must grow until a slow read fits in it.
- A stream's requests have `acceptsLargePage` false, so a replica answers `TOO_LARGE` in place of a page above 2 MiB. `LargePageAdmission` then leases the
  memory, repeats the request, and keeps the lease until the page is written. The page's size decides, so streams of other tables do not wait.
- A replica holds two or three copies at a time, and a consumer without open loans two.

**Cost.** A replica builds a stream's large page twice. A node writes one of the largest pages at a time, so a slow stream delays the others that need one.
After 60 s they end with `UNAVAILABLE`. The request has one more byte, which 0.4.0 ignores.

**Tests.** `LargeEntryMemoryTest`.
