# Single calls took over a second after the loss of adjacent nodes

**Found by** `scripts/simulate scale 200 4`, which still failed after [earlier fixes](bug-detours-lose-frames.md).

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

**Tests.** `LinkTimeoutsTest`, and `LinkRelayTest.prefersNeighborWithLatestAnswerOnlyAfterFailure`.
