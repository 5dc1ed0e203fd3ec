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

**Two incomplete attempts.** With only the second cause fixed, the oldest calls were still 1,595 and 1,673 ms old at the two checks. With both,
seed 1 passed, but seed 2 had a call of 1,516 ms.

A trace on 500 nodes showed a third cause. A sale's relays 481 to 484 reached one shard through the lost nodes 1 to 4. A node that only
forwards has no link whose timeout would tell it that, so the leader tried one relay after another for 1.6 s. Every node now pings an
intermediary from which nothing has come back for 100 ms, and avoids it if the ping is ignored for as long (`AnswerMonitor`), as it did for relays.

**Cost.** On 200 nodes, the median node has about 5% more packets, and its CPU use rises from about 24 to 26%.

**What remains.** On 200 nodes, seeds 1 to 3 pass and seed 4 fails one check. Two seconds after the loss, their oldest calls were 489, 359,
80 and 743 ms old, against a limit of 500. The last was not traced. At 48bf7a48, seed 4 failed the same check with 667 ms.

On 500 nodes, before the third fix, all steps ran in 17 minutes and the audit passed. Two checks failed, with calls of 567 ms after the
overload and 1,691 ms after the loss. That run was not repeated. A run on 1,000 nodes was ended in its first simulated second: it had taken
11 GB, with 14 GB available to it, and grows with the logs. Seed 4 was traced, and the audit reached, [later](slow-calls-after-adjacent-nodes-are-lost.md).

**Tests.** `LinkRelayTest`: `forwardsToNeighborOfTargetAlthoughBothAreBusy`, `returnsNoFrameToItsSender`,
`triesOtherCommonNeighborAfterFirstHasFailed`, `stopsForwardingThroughNeighborThatIgnoresPing`.
