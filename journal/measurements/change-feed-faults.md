# The change feed under faults on real processes

A check that shares no code with the feed found no missing, repeated or reordered change. The runs were short and light: each took
under two minutes, with all processes on three cores.

## Faults

Five nodes held four shards, with 256 KiB log segments and checkpoint intervals. Six HTTP clients deposited, bought and refunded, so
wallets were lent. Two nodes were killed for long enough that arbiters replaced them, and two were paused for 4 s. Meanwhile two
events were isolated and returned.

Each consumer read `wallets`, `orders` and `fanOrders`, and applied a page only at its `CURSOR` line. It checked that `commitId` never
decreased in a partition, that no `PUT` repeated an order's value, and that no snapshot repeated a key. Its final rows had to equal the
export, which had 1,140 orders for 1,140 acknowledged purchases.

| Consumer | Attempts to open | `SNAPSHOT` | `PUT` | `DELETE` | Differences |
|---|---|---|---|---|---|
| HTTP, resumed on random nodes | 29 | 0 | 5,224 | 332 | 0 |
| `hotshard changes`, killed and resumed | 5 | 0 | 5,224 | 332 | 0 |
| Two slices over HTTP, together | 53 | 0 | 5,224 | 332 | 0 |
| A cursor from before the load, resumed after all faults | 2 | 0 | 5,224 | 332 | 0 |
| A snapshot during the faults, resumed after each page | 31 | 677 | 4,049 | 272 | 0 |
| A snapshot at the end | 2 | 2,245 | 0 | 0 | 0 |

## Errors

These ran on four nodes with `changeRetentionMs=0`.

- Ten requests with a bad cursor, table list or slice each got status 400 and the cause.
- After 60 aborted requests, a node still served 8 streams and refused the ninth.
- An expired cursor got status 410, and `reset` continued from it.
- With one replica killed and an arbiter in its place, a snapshot had 1,200 rows for 1,200 wallets.
- That stopped replica delayed `CURSOR_EXPIRED` until 24 s after the kill, which matches `repairDelayMs`. The consumer needs a refusal
  from every replica, so without a node for the repair it should wait until the stopped one returns, also with `reset`.

## Not tested

`add-node`, deploys, `HISTORY_LOST`, network partitions, high load, and a crash between a compaction and its renames.

## Suspicions from the code

Each test is in `ChangeFeedScenarioTest`, and failed before its fix.

| Suspicion | Result |
|---|---|
| A borrower on a new version returns a row to an owner on the old one, and the JSON omits an appended field | Real, also in snapshots. A change had only its batch's version. It now has at least the newest version of the shard's lineage, which the link logs before the return. |
| Two ranges of a shard have their next entries only on different replicas, so each refuses the request | Real. A replica now checks only the earliest cursor, where its page starts. |
| An HTTP stream's memory is outside the heap budget | It was not even bounded: a page has at least one batch, so 300 shards could put 75 MB into a buffer of 1 MiB. The consumer now drops small requests' pages above twice its buffer, and reads them again. The eight streams are still in no pool. |
| An arbiter answers `CHANGES` | It refuses. `ArbiterScenarioTest` now checks that, also for the archive. |
| A stopped replica delays `CURSOR_EXPIRED` | Intended: it may have the entries. |
| A crash just after a compaction leaves a gap in the retained log | Real by reading: recovery deletes the segments that have yet to be renamed. Not fixed, since the other replicas compact at other times, and the result is at worst an expiry. |
