# A simulated feed did not reach its end

**Found by** the simulator, in 1 of 6,300 new seeds on commit 553972af: `scripts/simulate list-append-deploys 3030118`. It replays there.

**How it showed.** After the faults, every shard had a leader, but a consumer that exits when idle waited for 120 s: "the replica of shardId=0 on nodeId=1 does not lead, or is busy". Node 1 was a follower, and node 7 led.

**Cause.** Not traced. The message is from `PendingLocate`, and the forwarding of a `Locate` between replicas was new in that commit's history.

**Fix.** None. The seed passes on 50c0546c, but no change in between was aimed at it, so a different schedule probably hides it.

**Test.** None but that seed on that commit.
