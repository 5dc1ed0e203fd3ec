# Tokens, Kafka, the recipes and wrong clocks

A model that had written none of this code read it, and tested 6538c8e0 and then its own fixes. All nodes, brokers, workers and commands were separate
processes on three shared cores, so the load was under 200 calls/s. Reading found all defects but the last, and the random faults found none.

## Finds

Each was shown on real processes before its fix. The first four passed there without the trigger, and again after the fix.

| Broken promise | Trigger and cause | Fix | Test |
|---|---|---|---|
| A cut of the archive has every transaction before its time | All clocks were wrong for 15 s, and then corrected. The latest cut had 646 of over 2,184 deposits. | [Record when a shard's time decreases](../bugs/clocks-and-ids/archive-cut-after-wrong-clocks.md) | `ArchiveScenarioTest` |
| Without exactly-once, the Kafka source only repeats changes | The worker died before its first offset flush, after up to 60 s. It took a second snapshot, so a row that was deleted meanwhile stayed in the topic. | A task stores a cursor from `snapshotCursorOnly` before it delivers a row | `HotshardSourceTaskTest`, `ChangeFeedTest` |
| The Kafka source continues on another node | A partitioned node lacked a new token, and its 401 failed the task for good | A refusal needs most nodes. The TypeScript feed had the same code, and now asks all. | `HotshardSourceTaskTest`, `bad-node.test.ts` |
| A revocation closes the token's streams | A request of over 8 KiB with any other secret was pipelined behind the stream. The check of its body replaced the connection's secret. | That check leaves the connection alone | `TokenLifecycleTest` |
| Bad input gets a quick error | `backup` with a token for some tables still retried the 403 after 60 s | It fails at once | `TokenLifecycleTest` |

The Kafka source's first page cannot provide the first offset: it has rows already, and its cursor can lack the position of a shard that has not answered.
The price of the fix is a first snapshot that begins up to a minute later, unless offsets commit with the records.

Remembering every secret of a connection would also close the stream. But `token rotate --finish` would then close a pooled connection that has moved to the new secret.

## What passed

| Subject | Faults | Check | Amount |
|---|---|---|---|
| Eight tokens on three nodes: calls, cancellations, batches of merged reads, watches, the feed with another token's cursor, `export` and `changes` | A revocation | The table of scopes, and a balance | 971 checks |
| The recipes on four nodes, with every fifth call sent twice at once | 32 kills, pauses and partitions of nodes; 15 kills of workers and the broker; 10 clock errors | Equal results of duplicates and of 300 late retries in each run; the e-mail index; seats, codes, limits, scans, payments and positions against the results | 73,546 calls in four runs |
| During those runs: 15 deploys and rollbacks, 6 pauses, 9 settings, 5 rotations and 6 `isolate` commands | The same | No paused function executed, no call got `UNAUTHENTICATED`, and the nodes' settings agreed | |
| Kafka with exactly-once, in the two runs with wrong clocks | Node faults, moves and deploys; one kill of the worker | The topics equal the tables, and no ticket's, visitor's or count's change repeats | 33,380 records |
| Cuts of the archive, in three runs | In two, one or all clocks were 1 h behind, or 1 h or 30 days ahead | The invariants across shards, and the tickets before and after the time | 15 cuts |

## Open

- Binary frames and relays were only read, beside `AccessTest`. TLS, several Kafka workers and a wrong clock on the archive's worker were not run.

## Fixed later

| Defect | Fix | Test |
|---|---|---|
| `archive status` listed a deploy at the wrong time if the clocks were wrong then, so a cut at that time could have the deploy's writes | A deploy's time follows the same boundaries as a cut: it is raised to those of earlier reversals, and lowered to those of later ones | `ArchiveScenarioTest` |
| A node that had missed a deploy answered a limited token's call of a new function, or its read of a new table, with `PERMISSION_DENIED`, which clients do not retry | The node marks the call as unchecked. A shard that knows the function answers `UNAVAILABLE`, and otherwise still `PERMISSION_DENIED`. An unknown table gets `UNAVAILABLE`. | `AccessTest` |

## A defect of Kafka 4.4.0

In both runs that killed the only broker, the topics stayed incomplete. A later run repeated that at the 15th kill, with two tasks that committed continually.
The broker had logged a transaction as prepared to commit. While it restarted, it found no leader for the three partitions, logged that they "are likely deleted already", and
completed the transaction without writing its markers. So the offsets topic ended in an open transaction, and the worker waited for that topic's end before it loaded any connector.
The connector takes no part in those steps.
