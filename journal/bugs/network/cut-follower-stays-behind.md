# A follower that was cut from its leader stayed behind

**Found by** a model that reviewed the limits in [reachability.md](../../design/reachability.md).

**Symptom.** While one link was cut, the shard had no redundancy, although both of its ends reached the third replica.

**Cause.** Replication takes no detour. The leader kept its quorum, and the third replica refused the follower's pre-votes.

**Fix.** Those pre-votes show the cut (`CutLinkMonitor`). After 25 election timeouts of them, and 5 more for each rank, a follower
requests pre-votes itself. It sends the leader a `TakeoverRequest` if five times in a row every voter responds and one grants its request, which proves that its own
links work in both directions. The leader starts an ordinary transfer, so the quorum rule is unchanged.

No message tells the new leader when the cut ends. So it starts no transfer to the preferred leader or to a less busy thread for
1 minute, which doubles up to 32 while the cut recurs. Drains, full disks and membership changes still transfer.

**Cost.** The replication protocol has one more message. While a cut lasts, each backoff ends
with a transfer, 6 to 8 s without redundancy, and another takeover. After it, the preferred leader can wait up to 32 minutes.

**First attempt.** One successful probe sufficed. In `CheckpointSpaceTest`, it reached a reconnected follower before the leader's heartbeat,
and caused needless elections. `keepsLeaderIfItsLinkRecoversShortlyAfterTheOther` covers that. The loaded runs below used that version.
The second [stood without a transfer](../operations/takeover-loses-under-load.md).

**Rejected by reasoning.** A transfer whenever a follower is unreachable would also move leadership for every dead node. A field in
`AppendResponse` would need no backoff, but would enlarge every response.

**Limits**, from reading the code:
- A follower that requests no pre-votes is not noticed: one with an empty disk, or one that still receives the leader's frames.
- A replica requests no takeover during its backoff, even for another cut.
- With five replicas, the takeover [takes longer](slow-reaction-to-cut-links.md) while one is down.

**Tests.** `ImpairedLinkTest`: `replicatesToFollowerThatReachesOnlyTheOtherFollower`, `replicatesToFollowerThatRestartsDuringCut`,
`toleratesCrashOfFormerLeaderAfterCutUnderLoad` and `backsOffWhileLinkIsCutAndThenRestoresPreferredLeader` fail without the fix.
In one run of three processes with dropped packets, the third node took over, all replicas caught up, and the slowest of 2,036
sequential deposits took 76 ms.
