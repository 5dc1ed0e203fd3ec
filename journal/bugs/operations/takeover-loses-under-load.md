# Under load, the takeover after a cut link lost its election

**Found by** independent testing of [that takeover](../network/cut-follower-stays-behind.md), by a model.

**Symptom.** The follower deposed the leader, lost, and the former leader returned. That happened in 6 of 14 loaded clusters with five
replicas, and in 4 of 7 with three and a restarted follower. One takeover took 76 s.

**Cause.** The follower stood while the leader kept appending, so voters with longer logs refused it. Its backoff then lasted a minute.
The earlier tests had either no load, or a cut follower whose vote sufficed.

**Fix.** The follower asks the leader for a transfer, which first brings its log up to date. The backoff starts only when it stands.

A review suspected that a requester which cannot catch up repeats aborted transfers. A transfer needs a target that is caught up, and
`LeadershipTransfer` backs off after an abort. With five simulated replicas and one follower 50 to 130 ms away, writes paused once in a minute.

**Test.** `LoadedTakeoverTest` fails without the fix in both layouts.
