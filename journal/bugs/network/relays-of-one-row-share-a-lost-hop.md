# The relays of a popular event all forwarded through the same lost node

**Found by** `scripts/simulate scale 1000` at 0239aded. Two seconds after five adjacent nodes were lost, the oldest call was 556 ms old,
against a limit of 500. An [earlier run](slow-calls-after-adjacent-nodes-are-lost.md) had 1,966 ms.

**Method.** That run takes 42 minutes. A shorter scenario on 300 nodes has the same symptom in five: one second of load, two of
overload, three of recovery, and then the loss. A temporary trace listed every hop of the link frames of each call above 250 ms.

**Cause.** The seven slowest pairs of shards all had the popular event at one end, whose relays were ordinary nodes with adjacent IDs.
Those share a row of the grid, so each reached wallet node 66 through the lost node 2.

| Time, ms | Path from the leader |
|---|---|
| 6 | 12, 2 |
| 128 | 13, 2 |
| 341 | 14, 2 |
| 601 | 15, 10, 298, 66 |

A relay gives up a neighbor 200 ms after its first frame to it, at the earliest. The leader moved on to the next relay at about that rate,
so the detection started again each time. A larger cluster has more relays in the row.

**Fix.** After an odd number of failed relays, a frame has the flag `usesAlternatePath`. The relay then prefers its other common neighbor
with the target. The flag adds one byte to a routed frame.

| 300 nodes, seed 1, one run each | Before | After |
|---|---|---|
| Slowest call after the loss, ms | 1,046 | 312 |
| Oldest call one second after the loss, ms | 958 | 169 |
| Median node's packets in that second | 3,086 | 3,045 |

The second run also had the lower threshold of [automatic isolation](../operations/late-automatic-isolation.md). In both, the popular
event had its dedicated shard before the loss.

**Rejected without a run.** A timer for the relay's ping would not help, since each new relay still loses its first frames.

**What remains.** A frame between two ordinary shards that passes a lost node still costs up to three link timeouts.

**1,000 nodes still miss the limit, for another reason.** With the fix, seed 1 ran six seconds of load and then the loss, without the overload
steps and the audit. No call failed, and the p99 stayed at 104 ms or less. The slowest completed call of the popular event took 501 ms.
But two seconds after the loss, the oldest call was **1,735 ms** old. That call had not ended, so it has no trace.

The three slowest completed calls (1,153, 1,128 and 557 ms) all ran on the new leader of shard 0, whose old leader was lost. The traces
of the first two agree. The first frame to a wallet shard and its probes went from relays in row 0 to the lost nodes 1 and 2. The next probe followed
**1.0 s later**, and was answered within 5 ms. That interval equals `LinkTimeouts.MAX_URGENT_TIMEOUT_NS`, and other leaders probed after 30 to 170 ms.

[Deferred acknowledgements had inflated the timeout](deferred-acknowledgements-inflate-timeouts.md).

**Simulation speed.** A profile of the first loaded second on 1,000 nodes had no method above 6% of self time. On 200 nodes, the parallel
collector with huge pages and compact headers took 74 s against 86 s, with identical reports. That was one pair on a shared machine, so the defaults are unchanged.

**Test.** `LinkRelayTest.changesRelayAndSecondHopForUnresponsiveTarget`.
