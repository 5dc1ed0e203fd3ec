# Which replica serves the feed and the archive

## Problem

With a feed reader and the archive, the hot leader's node in `churn` used 1.14 cores instead of 1.03, against a limit of 5% more. Both were meant to read only from
followers on other nodes. That figure came from one run of each kind, with different hot leaders.

A replica had three costs: follower, leader, and any replica on a node whose leaders execute over 3,000 calls/s. The background alone gives each of eight nodes 25,000, so
**every replica had the highest cost**, and a reader took the first that it asked:

- The archive asked each shard's preferred leader first. So it could read the hot log from the hot leader, and the other logs from their leaders.
- The feed took each shard's first follower, also where that was on the hot leader's node. Every 5 s it first spent two rounds of refusals, 10 ms apart.

The tests had covered one busy node among quiet ones, and that a cluster of busy nodes still serves.

## Options

| Option | Verdict |
|---|---|
| A higher threshold | Wrong for any other machine or background rate |
| More levels | Each adds a round of refusals |
| Loads in the directory | It would commit continually |
| **The cost is the node's call rate, doubled for a leader. A refusal names it, and after one round the reader accepts the cheapest within 25%.** | Chosen (`CostLimit`). A refusal is followed by the next request at once. The third round still accepts any replica, so a stalled follower delays a reader no longer than before. |

`ChangeFeedScenarioTest` and `ArchiveSliceTest` check the choice among three busy nodes. `bench/tasks/consumer-cost.sh` measures the cost with one hot leader.

## Measurements

a27e94b8 ran `consumer-cost.sh --duration 14` on an idle 32-core machine: eight two-core nodes, 57,700 paid orders/s, the feed of all tables, and the archive in memory. All runs were valid.

| Without; with both readers | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| The hot leader's node, in cores | 1.086; 1.080 | 1.014; 1.056 | 1.014; 1.082 |
| Its followers' nodes | 1.13, 1.07; 1.12, 1.20 | 1.04, 1.04; 1.22, 1.25 | 1.11, 1.06; 1.12, 1.10 |
| Paid p50, ms | 8.1; 11.3 | 9.2; 11.6 | 7.9; 13.7 |
| Paid p99, ms | 18.4; 26.2 | 17.8; 27.9 | 14.5; 31.0 |
| Lag of the feed, and of the archive, p99 in ms | 27, 3,478 | 31, 3,987 | 27, 2,983 |

The leader's CPU time rose by 3.3% in the mean, and by more than the limit in one round. The earlier commit was not run again in this way, so the change's own gain is not isolated.

**The limit of 15% for the p99 is missed.** The readers' work now lies on the other nodes, which also lend the wallets and already use over one of their two cores. The feed's reader also decodes 500,000 changes/s
inside the generator's process. No run separated those two causes.

## Dividing the readers of a scenario

On 300 servers, one feed reader and one archive worker on the coordinator fell two minutes behind. Each generator now runs one slice of the archive, whose slices share no shard.
The feed's slices are ranges of hashes, and a hot shard holds dates from all over that space, so every slice with one of them reads the shard's whole log. The feed therefore has at most four.

With a worker beside each of 16 two-core generators, at a third of the tour, the generators lagged by 1.5 s. A worker used about 0.3 cores: 59% of its samples were the JIT compiler,
17% a survey of all 100 nodes, which it repeated each second to learn the directory, and 15% archiving. It now asks one node (`StatePoller`), and `--consumer-hosts` gives the readers their own machines.
Stopping at the first compiler tier was rejected, since only the second has the intrinsics for TLS.
