# The control plane

**Problem.** Placement must change while the cluster serves, on up to 1,000 two-core machines of which one is always
failing. The component that decides may be down, deposed or slow without affecting a request or an election.

Only the chosen design was built. The alternatives below were reasoned about, not measured.

## Desired state, not orders

The controller does one thing: it stores the next version of the cluster state in the directory shard, conditional on
the previous version. Agents read that state and repeat `changeMembership` and `startMove` until it is met. A controller
that sent orders would need its own retries, fencing and recovery log; here a successor resumes by reading the state.

A stale agent repeats an old order, so each order needs a defence.

| Stale order | Defence |
|---|---|
| Change the voters | The shard logs the change's version, and ignores lower ones. "Version 7 is complete" stays true, so an outdated report is harmless too. |
| Move a range | None is needed. Shards are the authority, and the directory follows their reports, whoever started the move. |
| Found a shard | The order names the incarnations of the founders' processes. A node that restarted or lost its disk never matches. A founding that does not complete is abandoned, and its ID is not used again. |
| Delete or revive a replica | Each replica has a marker file, or a tombstone, whose name holds the version that caused it. Only a newer state acts on it. |

Records are never deleted, and the founding state follows from the configuration. So a delta is simply the records
changed after a version, no node keeps a history, and a new cluster of 1,000 nodes stores and sends nothing.

## The tree

| Option | Why not |
|---|---|
| Every node reports to the controller | 1,000 connections and 2,000 frames/s on a machine that affords about 7,000 round trips/s |
| Gossip | Over time every node connects to every other, and "all live nodes have applied this" has no one place |
| Children find their parents | A node that lost its cache cannot find a directory whose replicas have all moved |
| **Parents poll children, in a heap of node IDs with fan-out 10** | Chosen. Nodes that are added do not change the shape, and an ancestor polls the children of a silent node. |

A zone's loss takes a third of every level, and each adopted level at first had its own timeout of 3 s. On 300 idle nodes the last shard thus got its
arbiter after 9.5 s. An adopted node now gets one poll before its children are adopted too, which takes 6.0 s (one run each, seed 1). A needless adoption only
gives some nodes two parents for a second.

A report is sent only when it changes, and a load figure only when it changes by an eighth. `status` does not use the
tree: it asks each node over HTTP, so it is current, and works while the directory is down.

`scripts/simulate control-traffic 1000`: one shard per node, idle but for one new setting, 10 simulated seconds. Frames and bytes
are sent plus received. Peers include those of replication. Times are simulated, with a latency of at most 1 ms, no JVM
start and all nodes starting at once.

| Nodes | Healthy after | A version reaches all | Repair starts | Frames/s, mean / max | Bytes/s, mean / max | Peers, mean / max |
|---|---|---|---|---|---|---|
| 30 | 63 ms | 4 ms | 21.7 s | 5.1 / 27 | 155 / 872 | 6.3 / 15 |
| 1,000 | 127 ms | 6 ms | 21.6 s | 5.0 / 28 | 162 / 3,608 | 6.0 / 16 |

The root's bytes are not flat: it receives the list of live IDs, 2 bytes per node and second. Under changing load it also
receives each changed report, which was not measured. While many nodes are silent, as in a staggered start, their
ancestors poll more children, and those connections stay open afterwards.

## Balancing

Shards are equalized by their share of hashes, not by bytes. Shares are exact and equal in a new cluster, so a benchmark
that grows one event moves nothing, whereas bytes would chase a partition that cannot be split. Bytes count only once a
shard has used half of its memory. Leaders move along a breadth-first chain, because with counts such as 2, 1, 1, 0 no
single transfer is an improvement.

## What failed

- **Formatting every new replica as a learner** failed 3 of 1,000 ticketing seeds (332, 883 and 900 at the time). The
  new member was promoted, lost its disk before the directory recorded that, and was formatted as a learner again. A
  learner counts in no quorum, so after the others had restarted the shard waited for ever. That format is gone:
  now no empty replica counts, and such a shard needs `recover` ([replication.md](replication.md)).
- **Clients never learned of a new replica** (found by reading). They fetched the directory only when a refusal carried
  a newer version, which a follower's refusal does not. They now also fetch it when a follower names an unknown leader,
  and once a second while a shard has no leader.

## Bulk loads and the balancer

On 30 servers one shard loaded more slowly, looked a third smaller and received a range. Sizes now count only once the
reported value, which changes in steps of an eighth, has been constant for a minute. This applies to the source and the
destination: with the source alone, a shard that has finished loading would give a range to one that has not. A source
above 80% of its memory does not wait, since it would otherwise be relieved only after it had refused rows for a minute.
A flag that the loader sets was only reasoned about: it would not cover an application's own import.

## The default row memory

Nodes with 4.1 and 5.4 GiB of rows had 5.1 to 5.5 and 6.5 GiB resident. So the rest is 1.0 to 1.4 GiB whatever the
data, and a fixed share of memory is wrong at both ends: 70% has no room for a fourth replica on 8 GiB, and by the same
arithmetic overcommits 4 GiB. The default now leaves 1.5 GiB, or a fifth if that is more. A node that is filled to this
limit was not measured.

## Automatic decisions with real replicas

The policies were first tested only against a model of the nodes. `BalancingSimulationTest` now runs them with real
replicas, faults and the history checker; 60 seeds of its four scenarios passed at the first attempt. Writing it showed
that rates were reported in fixed steps of 500 calls/s, which could keep a cooled partition above a low threshold.

Two runs on real local processes, at about commit 881c23e:

| Cluster and load | Result |
|---|---|
| 6 nodes, 1 shard, `isolationDelayMs=4000`; `churn` at 15,000 attempts/s and 15,000 background calls/s for 20 s | The event was isolated 7 s into the sale, and returned 16 s after its end. The audit passed. |
| 6 nodes in 2 zones, `balanceDelayMs=500`; 19.5 MB in one shard of a 30 MB part; then 3 nodes in a third zone; `check run` throughout | The largest shard fell to 10.1 MB. Each of the 9 shards ended in 3 zones, with a leader on its own node. 200,571 calls had no violation. |

## 200 processes on one machine

Commit 260d843, `local start --nodes 200` on 20 cores that other jobs shared. Each node had one event loop, C1 only, no
warm-up, 1 MiB log segments and an election timeout of 1 s.

| Measure | Value |
|---|---|
| From the command to a healthy cluster | 57 s |
| Resident memory of an idle node | 121 MiB |
| CPU of an idle node, just after the start | 0.063 cores, so 12.5 for the cluster |
| Sockets of a node, mean / max | 18 / 102 |
| From a SIGKILL to the start of the repair; to its end | 24 s; 28 s |

Processors are the limit, not memory. `churn` at 1,000 attempts/s with 2,000 background calls/s overloaded the machine
(load average 240): latencies were seconds and 18,558 requests were shed. Its audit passed, and the repair ran meanwhile.

## Known limits

- Shards are not merged when the cluster shrinks.
- Connections between nodes never close while both run. The maximum of 102 sockets above probably belongs to a node that
  polled its silent children's children during the staggered start.
