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

A report is sent only when it changes, and a load figure only when it changes by an eighth. `status` does not use the
tree: it asks each node over HTTP, so it is current, and works while the directory is down.

`scripts/simulate scale 1000`: one shard per node, idle but for one new setting, 10 simulated seconds. Frames and bytes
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
  learner counts in no quorum, so after the others had restarted the shard waited for ever. Now only a node with a
  tombstone is formatted as a learner; that is the only case in which the format protects anything.
- **Clients never learned of a new replica** (found by reading). They fetched the directory only when a refusal carried
  a newer version, which a follower's refusal does not. They now also fetch it when a follower names an unknown leader,
  and once a second while a shard has no leader.

## Known limits

- A replica's memory limit is a fixed part of the node's. The controller counts real bytes when it places a replica, but
  a node that has gained a fourth can later exceed `rowMemoryBytes`.
- Shards are not merged when the cluster shrinks.
- Automatic isolation, zones and balancing by memory are tested against a model of the nodes, not on real processes.
