# The change feed

## Problem

To send a confirmation or to fill a warehouse, a new user had to poll 6,000 partitions, at 17,000 reads/s while idle. The logs have every
change, but ranges move between them, a move logs copies and deletions that are no changes, and a recovery can replace a log's end.

## Design

The consumer holds all state (`ChangeConsumer`). Its cursor has a shard, a log index and a `HistoryPosition` for each range of hashes. A
replica keeps only the request that it is answering, so a stalled consumer costs nothing, and any replica can answer the next request. Unless a row says
otherwise, the alternatives were reasoned about and not built.

| Question | Choice | Rejected |
|---|---|---|
| Who keeps the log? | Every replica, [by time and space](log-retention.md) | A slot for each consumer: a dead one fills the disk |
| The unit of a request | All ranges on one shard, read from the lowest index. Equal cursors merge. | One range: each isolated partition would add two readers of the same log |
| Which effects are changes? | Those whose hash the shard owns at the batch's end. This is exact, because chunks and acknowledgements leave only after a commit: no real write shares a batch with its handoff, and no chunk with its activation. | Marking a move's effects changes the batch format |
| Finding the activation batch | The destination logs an `Arrival`, and keeps all | Searching its log, which can be gigabytes |
| Snapshots | Steps of 16 KiB between batches, each delivered after the entry at which it was read | A backup's session holds memory and log, and ends with its replica |
| The present, and the end for `--exit-when-idle` | One `Locate` to each leader, answered after a commit and after its [loans](feed-and-loans.md) | A follower's position can precede an acknowledged write |
| Finding a stalled follower | After any attempt without progress, the consumer tries the next replica. After a round of them it accepts a leader, and after two a hot leader's node. | A hot node that always refuses stops the feed where every node has a hot leader |
| JSON during a deploy | Each batch logs its application's version, and the encoder waits for that version | Waiting at an unknown field never ends after a rollback, whose rows keep such fields |
| HTTP | The node runs a consumer, and blocks a virtual thread on each chunk | A request for each page would reconnect to every shard each time |

Arbiters need no rule of their own here: the directory lists no arbiter as a replica, and a node routes `CHANGES` only to replicas with data.

## Lost history

Checking the cursor's position as `LocalHistory` does was not enough. These cases needed rules of their own:

| Case | Found by | Rule |
|---|---|---|
| A cursor has passed entries without a batch, and a recovery puts batches at those indexes | Reading | A term's first batch must name the cursor's position as its predecessor |
| The destination has lost a move whose handoff the consumer has seen | Reading | It reports `HISTORY_LOST` once it has fenced that move, or has a newer claim |
| The directory is restored without the shard that the cursor names. The consumer waited for it forever. | `RangeRecoverySimulationTest`, 1 of 15 seeds | `HISTORY_LOST` once every node has sent directories without that shard for 30 s |
| A new shard gets the ID of such a shard, while a cursor waits for an arrival there | Reading, after the previous one | The cursor expires if no replica knows the move |

## Kafka Connect

The connector reads the HTTP route, so its plugin has only Jackson and the [parser of cursors](kafka-slice-offsets.md), and runs on a worker's Java 17. A page's changes carry the previous cursor as their offset, and a last record
the new one. Without transactions, a worker therefore stores a cursor only after the whole page. A page that ends early is discarded before it becomes records.
`KafkaConnectTest` kills a real worker and restarts the node. The module is not in the release archive, so that `bin/hotshard` builds without downloading Kafka.

## The example's confirmations

`order-sync` first took a `PUT` whose owner is the payer for a purchase, and a snapshot's row for an old order unless a `RESET` had preceded it. Both guesses confirmed old orders
again: a change has no previous value, and an order no purchase time. Its first start now exports the orders, and marks them as confirmed. Every other order is new, whichever
change shows it. That reads the table twice, and an order that is paid during the export can count as old.

## Checks

Half of the simulator's seeds run a `FeedChecker`, and so do the simulations of data loss and range recovery. One consumer reads from the empty cluster on. Others read slices, start
later with a snapshot, stall and restart. Their changes must be a suffix of the first one's in each partition, each snapshot row must be current at its position, and all must end with
the shards' rows. In `list-append`, each partition's state after each commit joins the history as a read, which must be strictly serializable. `scripts/mutate 'The change feed'` removes each rule. The rule for deploys is outside the simulator, and `ChangeFeedTest` checks it.

The first `ChangeFeedTest` inserted wallets until the log was compacted, and never ended. A shard that only inserts takes no checkpoint, because its rows grow faster than its log.

`bench/tasks/changes.sh` measures the lag and the costs. It has not run on the benchmark machine yet.
