# A leader's failed read for an empty follower stopped the shard

**Found by** independent testing of the [rebuild of unreadable replicas](damaged-replica-never-rebuilt.md), by a model.

**How it showed.** Reads failed on all disks of a shard for over 45 s, and one follower restarted. It emptied its directory. The leader then
failed to read its checkpoint for the rebuild, and the shard needed `recover`. One bad sector on the leader and a replaced disk did the same.

**Cause.** Every failed disk task restarts its replica, which is then unverified. With an empty follower, no quorum remained.

**Fix.** A leader survives a read error in a checkpoint or in old entries that only a follower needs, if the shard commits without that
follower and has no quorum without the leader. It repeats the read after 5 s, and hands over, since another replica's files may be
readable. For 10 minutes it is then a last resort, so leadership does not circulate while all disks fail.

In all other cases the leader restarts as before. Always continuing was rejected by reasoning: a leader that cannot commit would keep
sending heartbeats, on which an unreadable follower deletes its files.

**Cost.** One change of leader. The former leader keeps its unreadable file until its next checkpoint or restart.

**The lookup of a result** at first still restarted the leader, so one retry during a read fault of a second stopped a shard with an empty follower
(`LeaderReadFaultTest`). Now the call gets `UNAVAILABLE`, and the leader always continues and hands over, since it can still commit. The rule above was tried
first and failed that test: a follower counts as reachable for 200 ms after its failure, and the leader restarted in that time.

A failed read of a background task, such as a merge of result files, restarted its replica until a [later fix](background-read-stops-shard.md).

A wrong checksum needed [another](wrong-checksum-stops-shard.md).

**Tests.** `DamagedReplicaTest`: `servesAfterLongReadFaultOfAllReplicas` and `rebuildsEmptiedFollowerIfFilesOfLeaderStayUnreadable`.
On three real processes with a read fault of 75 s, the shard stayed without a leader before the fix, and answered every call with it, in one run each.
