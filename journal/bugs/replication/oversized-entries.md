# Calls within all limits built entries that nothing could read

**Found by** a model's independent tests of the engine and of the limits, in 0.4.0. The hold timeouts were found by reading.

**Symptom.** A leader logged an entry above 32 MiB, which its followers refused as a malformed frame. With all nodes up, that caused an election for each
retry. With one node down, the shard stopped for good, even after a restart. With one replica, the entry committed and blocked the change feed. Rows that grew
in a borrowed interval exceeded the 8 MiB of a value, and failed the leader's replica.

**Cause.** `CommitPipeline` assumed that one call or message adds a few MiB to a batch, and nothing checked that. Four writers added more:

| Writer | Why it had no bound |
|---|---|
| A call that deletes rows | A deletion logs the row's original keys for the feed, but counts as 0 bytes. 65,536 of them take 52 MB. |
| A call that writes to shared intervals | Each of its 64 intervals is logged again with all earlier rows, up to 1 MiB. |
| A call that grows the rows of an interval | A full interval refused only new keys. |
| A timer that releases rows | Ten simultaneous hold timeouts returned 41 MB in one batch. Memory pressure, redirects and contention use the same path. |

**Fix.**
- `CommitPipeline.closeBatch` appends nothing above the `EntryLimits`. Every writer passes it. A violation would reopen the replica, and lose nothing.
- A full interval provides no key. While all intervals together have 2 MiB, a write fills one at 16 KiB, so a call finds at most 3 MiB of earlier rows.
- `Borrower.releaseUnlessRetained`, through which every changed tracked row leaves, postpones the return while the batch has 8 MiB. The row's value is already
  in the outbox, so the return needs no particular batch.
- A move's chunks carry the original keys of deletions. The destination logs those too, so a chunk could grow 40 times there.
- Readers have no limit any more, since such an entry may be committed. A follower allocates a frame once all its fragments have arrived. A client accepts any
  frame after a node's first. One connection at a time may exceed a node's limit for unsent replies with large pages.

A transaction is still one entry, and only its frame is split. So a crash between fragments cannot divide it.

**Rejected.** Counting the keys of deletions toward the 4 MiB would have refused calls that 0.4.0 commits, from 5,300 rows on. Splitting a transaction into
several entries would have made the applier, checkpoints, the feed, backups and the archive each join the parts, and old logs would still need the readers' fix.

**A wrong first attempt.** A node exempted only one large page at a time. A consumer reads several shards over one connection, so the second page closed that
connection before the first had arrived. After 40 s, two consumers of eight deletions of 52 MB had one and three of them. They now take 9 s for all.

**Cost.**
- Before cluster version 3, a follower can be of 0.4.0. A call whose writes exceed 20 MiB with the keys of its deletions then gets `TOO_LARGE`.
- A Java client of 0.4.0 still refuses a page above 32 MiB, so such a consumer must be upgraded to pass that entry.
- Concurrent calls that write large rows to many intervals share them less, and need more loans.
- Over 16 MiB of deleted keys in one batch abandon a move's copy, as that many written bytes always did. The controller repeats the move.

**Tests.** `LargeEntryTest` has a case for each writer. `LargeEntrySimulationTest` combines them with crashes, the feed, the archive and a restore.
`OversizedEntryUpgradeTest` opens two clusters that 0.4.0 has broken, which `scripts/write-oversized-entry-fixtures` writes.
