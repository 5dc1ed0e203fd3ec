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

**Still open.** A failed read that the leader needs itself, such as a result for a retry, still restarts it. While a follower is empty,
that is a lost disk plus a restart, which needs `recover`, even if the fault lasted a second.
`LeaderReadFaultTest.servesAfterReadFaultIfOneFollowerIsEmpty` is expected to fail. No fix was attempted: the lookup of a result has no error
path, and replication would have to decide whether the leader continues.

**Limit.** A wrong checksum restarts the leader too. With an empty follower, a majority is then damaged, which the fault model excludes.

**Tests.** `DamagedReplicaTest`: `servesAfterLongReadFaultOfAllReplicas` and `rebuildsEmptiedFollowerIfFilesOfLeaderStayUnreadable`.
On three real processes with a read fault of 75 s, the shard stayed without a leader before the fix, and answered every call with it, in one run each.
