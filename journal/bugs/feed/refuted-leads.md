# Suspicions about the feed that were refuted or already fixed

| Suspicion | Evidence |
|---|---|
| A running consumer loses withheld changes that it has discarded | Their files are pinned: `FeedLoanRetentionTest.deliversWithheldChangesThatARunningConsumerHasDiscarded` passes without a change. The limits on bytes still apply. |
| `DirectoryCheck` counts elapsed time | It counts answers: `FeedAvailabilityTest.takesNoPauseOfTheConsumerAsProofOfALoss`. |
| Another table's overdue loan prevents gaps | `FeedOfOneTableTest.deliversChangesWhileTheLoansOfItsTableAlwaysOverlap`. |
| A suspended shard advances cursors or serves a snapshot | Every read passes `findServingRefusal`: `FeedAvailabilityTest.readsNothingFromASuspendedShard`. |
| A table named `cursors` shares the connector's topic | `ConnectorSettings` refuses that name. This was read, and not run. |
| `routeCursors` changes a list during its iteration | It iterates over a copy. This was read, and not run. |
| `snapshotCursorOnly` hangs while a shard is unavailable | It fails after the node's timeout, and the task logs each attempt. Every commit after the first cursor must be delivered, so [no cursor exists](snapshot-omits-commits-after-first-page.md) before each shard has answered. This was read, and not run. |
