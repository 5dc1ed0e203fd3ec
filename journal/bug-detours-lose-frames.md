# Detours through the grid lost frames after an overload, and after the loss of adjacent nodes

**Found by** `scripts/simulate scale 200`, in some runs. Any change of timing decided whether a run failed.

**Symptom.** Seconds after an overload had ended, single cross-shard calls took up to 2.1 s. After five adjacent nodes were lost, some took over 1.6 s.

**Cause.** A trace of the slow calls' frames showed a loop. Every node on a detour avoided the neighbors that had declined as busy, so
nodes 125 and 126 passed a frame back and forth until its hop limit, and dropped it. The link sent it again on the same path, after a
timeout that the overload had raised to 749 ms.

A second cause was read in the code. After a failure, a node took the candidate whose index was its number of failures. But the failed
node had left that list, so the other common neighbor was skipped. The next candidates were the nodes adjacent to the lost one.

**Fix.** A node that forwards a frame follows a known return path, unless that leads to the sender. Otherwise it selects a neighbor of the
target, however busy. A node remembers which intermediaries have failed, and not how many.

**A failed attempt.** With only the second cause fixed, the oldest calls were still 1,595 and 1,673 ms old at the two checks. With both,
they were 106 and 165 ms old.

**What remains.** In the first 1.7 s after the loss of five nodes, the slowest calls still took 912 ms, because a node learns of a lost
neighbor only from a link's timeout.

**Tests.** `LinkRelayTest`: `forwardsToNeighborOfTargetAlthoughBothAreBusy`, `returnsNoFrameToItsSender`,
`triesOtherCommonNeighborAfterFirstHasFailed`.
