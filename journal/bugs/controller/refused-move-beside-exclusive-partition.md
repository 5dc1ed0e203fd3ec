# A refused move ended an isolation beside an exclusive partition

**Found by** a model's independent test of the controller, with the leads below.

**Symptom.** `isolate event:1 event:2` was to give two events of one shard a shard each. The new nodes refused event:1, which then returned to a general shard.

**Cause.** The source had already become the exclusive shard of event:2, and `Plan.cancelIsolationMove` restored an isolation only on a shared or empty source.

**Fix.** Any dedicated source takes the isolation back, also after the abandonment of the destination. Such a shard counts as needing whole nodes, until `isolate` is repeated.

**Cost.** None.

**Test.** `SalePolicyTest.keepsIsolationBesidePartitionThatHasBecomeExclusive`.

## Related leads

| Lead | Result |
|---|---|
| A refused `isolate` without a rate lost the former rate | Fixed: the destination's record has the rate until the partition arrives (`keepsExpectedRateAfterRefusedIsolationWithoutRate`) |
| A cancelled move could add a 17th partition | Fixed: a partition counts on its source until it has left (`reservesCapacityForPartitionThatHasYetToLeave`) |
| A dead fifth node gives the directory four voters | Refuted: `ZonePolicyTest.keepsThreeDirectoryReplicasWhileTheFifthNodeIsDown` passed unchanged |
| A shared shard reports no rate below `hotCallsPerSecond` | Refuted by the code: `ReportBuilder.isIsolatedOn` lowers that threshold to the cooled rate |
| `SalePlanner` blocks the controller's thread | Reduced. It sums each group's rates once, and checks capacities only until one shard fits. |

In one profiled run each, a plan for 256 partitions of 110,000 calls/s on three nodes took 2.2 s instead of 23 s, and its repetition 4 s instead of 75 s, with equal layouts.
On 300 nodes, it still took 17 s, against 3 s at 20,000 calls/s and 0.2 s at 3,000. That time is spent on selecting nodes for each new shard. No test asserts these times.
