# A popular event was isolated late, because of its node's reported CPU utilization

**Found by** `scripts/simulate scale 1000` at 0239aded. After seven seconds the popular event was still on ordinary nodes.

**Wrong guess.** Shared dedicated shards had just been added, but neither cause is in that change.

**Causes.** An isolation required that the leader's node reported a `busyPercent` of 50.

1. A node measured it every 3 s. The first measurement, 1.4 s into the load, included 2 s of idle time. It was 33% on 300 nodes
   and 21% on 1,000, so the controller waited for the next one, at 4.4 s.
2. On 1,000 nodes, that node's true utilization was 46 to 48%, against about 60% on 300. Rented two-core servers under such load had
   [0.93 to 1.09 busy cores](../../design/placement.md), which is also about 50%. So noise decided.

**Fix.** A node that leads a hot partition measures every second, and reports any change of an eighth. The threshold is 40% for a move
to reserved nodes or to a shared shard. It stays 50% for ordinary nodes.

| Six nodes, leader at 60%: offset of the load's start, ms | 0 | 1,000 | 2,000 |
|---|---|---|---|
| Isolation starts after, ms: before | 4,873 | 3,873 | 3,573 |
| With the first change alone | 3,573 | 3,573 | 3,573 |

With both changes, on 1,000 nodes and seed 1, the isolation started in the fourth second and ended in the sixth. Before, it ended in the eighth.
The third most popular event was then placed on the same three reserved nodes as the second.

**A third bug.** With the first change, a seed of `BalancingSimulationTest` lost a node of a new shard, to which the controller was
moving an announced partition from an overloaded shared shard. The controller abandoned the new shard, and the partition's isolation with
it, so the partition went to an ordinary shard in the middle of its sale. It now stays isolated in the shard that owns it.

**Tests.** `IsolationDelayTest`, `HotPartitionPolicyTest.movesOnlyToReservedNodesBelow50BusyPercent` and
`SalePolicyTest.keepsADateIsolatedIfItsNewShardIsAbandoned`.
