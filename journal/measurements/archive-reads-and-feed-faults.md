# The archive, merged reads and the change feed under faults

A checker that shares no code with them found no wrong cut, stale read or missing change on real processes. Directed tests found six
defects, which are fixed. All processes shared four cores, so the load was at most 1,500 writes/s, and the clocks agreed exactly.

## Method

Each node had its own network namespace. Java clients recorded transactions over versioned rows on several shards, with the wall time of each
request and reply. Identical reads through Java clients and HTTP, and each result of 30 watches, joined the same history, whose dependency graph had
to be acyclic. Two feeds reopened at random times from their cursors, one with a snapshot, and had to end with the exported rows.

The faults were kills, pauses, resets, and full, one-way and partial partitions, during `isolate` of lists, `add-node`, `remove-node`, deploys and rollbacks. One to three
slices, with a duplicate worker that was killed and paused like them, archived to a directory or to MinIO, which was killed too.

Two thirds of the cuts were at most 150 ms before the end of a move. Each had to include every transaction that was acknowledged before its time, none that began after it, and no
partial one. The calls' latency limits the check of the time: in a control, it reported only one of four cuts whose time was wrong by 30 ms.

| Test | Size | Violations |
|---|---|---|
| Histories | 4 runs of 60 to 90 s: 746,716 calls, 71 moves and 384 elections; relays were observed in two | 0 |
| Cuts of those runs | 40 | 0 |
| Restores in two slices, killed and duplicated | 3, with 21,533 retries that had to return their first results | 0 |
| Feeds | 1.2 million `PUT` lines | 0 |
| Ticketing with holds, 40 moves, the loss of a zone and arbiters | 4 restores: the money reconciled, and every hold expired | 0 |
| `recover --accept-data-loss`, with a running or a stopped worker | 3 runs: the interval ended and another began, and the feed got `HISTORY_LOST` or `RESET` | 0 |
| Pruning with a retention of 20 s and two workers | 18 cuts, half of them at the interval's start | 0 |
| HTTP watches across deploys, rollbacks, pauses, scopes and a revocation | 2 runs | 0 |

## Defects

| Trigger | Effect | Fix |
|---|---|---|
| One missing object in the middle of a slice | No time was restorable | [The search probes its neighbors](../design/archive.md#what-went-wrong) |
| A deploy after all nodes have returned to disk copies | Later cuts had the lost jar, and `export` omitted a field | A new chain fetches the application |
| `isolate`, if the last deploy preceded the archive | `archive status` gave the new shard's time as that of the deploy | A base marks its version's time as unknown |
| A second `restore` of the same slice finishes first | The first failed after 60 s, and called the serving cluster unavailable | A restored shard acknowledges its backup's chunks |
| Transfers during the first snapshot of `examples/order-sync` | 8 confirmations for old orders, of 200,000 | A `PUT` counts as a purchase only if the payer owns the order |
| A partition of the node that streams `/v1/admin/changes` | The TypeScript client got only empty pages for all 25 s | The stream ends once no shard has been readable for 5 s. The gap was then 6.6 s. |

## Open

- A node that can read some shards keeps its stream, although another node might read all.
- The feed repeats a `PUT` with the same value if a transaction deletes and puts a hot row that is not lendable. All five sampled repeats had that cause.
- The search tolerates damage, but `archive status` still lists times that need a damaged object.
- Not run: wrong clocks, TLS, the Kafka connector's process, TypeScript watches, and the loss of the directory.
