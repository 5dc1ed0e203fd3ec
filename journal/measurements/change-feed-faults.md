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

`add-node`, deploys, `HISTORY_LOST`, network partitions, high load, and a crash between a compaction and its renames. Two
suspicions from the code remain:

- A replica refuses a whole request if it lacks one range's entries. If two ranges of a shard have their next entries only on different
  replicas, the feed would neither advance nor report an expiry.
- A change has the catalog version of its owner's batch. If a borrower that has switched to a new version returns a row to an owner that
  has not, the JSON could omit an appended field.
