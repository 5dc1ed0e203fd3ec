# Single calls took over a second after the loss of adjacent nodes

**Found by** `scripts/simulate scale 200 4`, which still failed after [earlier fixes](detours-lose-frames.md).

**Symptom.** Two seconds after five adjacent nodes were lost, the oldest call was 1,154 ms old at 2f9bead0, against a limit of 500.

**Cause.** A trace of the slow calls' frames showed two causes, whose delays multiply.

1. Four seconds after an overload, the links of quiet shards still had timeouts of 400 to 700 ms. The mean response time decayed
   by 1/32 per sample, however rare the samples were. Each lost frame cost one such timeout.
2. With both common neighbors busy, a node tried its other neighbors in the order of their IDs: the lost nodes 1, 2 and 4 in turn.
   A lost node sends no decline, so it does not stay marked as busy.

**Fix.** `LinkTimeouts` weights a sample by the seconds since the previous one, from 1/32 to 1/4. For five seconds after an
intermediary has failed, `Intermediaries` prefers the neighbor with the latest answer among those of equal cost.
The two changes were only measured together.

| 200 nodes | Oldest call 1 s and 2 s after the loss, ms: before | After | Errors in the recovery from the overload: before | After |
|---|---|---|---|---|
| Seed 1 | not run | 100; 40 | not run | 0 |
| Seed 2 | 542; 45 | 141; 71 | 110 | 1,345 |
| Seed 3 | not run | 107; 54 | not run | 0 |
| Seed 4 | 1,001; 1,154 | 180; 43 | 103 | 118 |

**Cost.** In seeds 2 and 4, the median node's packets and the goodput under overload are within 3% of their earlier values. The errors
of seed 2 are refusals of an overloaded shard, three quarters of them for one event. Why that seed has more was not traced.

**What remains.** A frame through a lost node still costs a timeout. In seed 2, one call in the first second after the loss took 617 ms.

**1,000 nodes.** Memory and time had kept that run from its audit; a failed check does not skip it. Simulated files now share their
zero-filled and synced pages. With that, the fix above and a heap of 7 GiB, seed 1 took 28 minutes and 13 GB, and **its audit passed**.

| Step | Paid/s | Its p99, ms | Background/s | Its p99 | Errors | Oldest call, ms |
|---|---|---|---|---|---|---|
| Steady | 56,768 | 88 | 200,384 | 48 | 0 | 104 |
| All nodes are overloaded | 52,497 | 753 | 403,205 | 1,471 | 187 | 2,043 |
| Recovery | 61,373 | 599 | 383,782 | 1,811 | 25,067 | 151 |
| Recovered | 57,684 | 109 | 200,520 | 52 | 0 | 80 |
| Five adjacent nodes are lost | 57,090 | 73 | 200,235 | 53 | 0 | 966 |
| The next second | 54,466 | 84 | 199,929 | 52 | 0 | **1,966** |

**The last step still fails its limit of 500 ms.** A call that began 34 ms after the loss was unanswered, and the median node's packets
rose from 2,530 to 3,100 a second. That was not traced, and no run without the fix has reached this step.
[Later traces](relays-of-one-row-share-a-lost-hop.md) found two causes, of which one is fixed.

**Tests.** `LinkTimeoutsTest`, and `LinkRelayTest.prefersNeighborWithLatestAnswerOnlyAfterFailure`.
