# The archive fell behind with one slow follower

**Found by** a model's independent test of the archive. The worker's follower replicated at 30 Mbit/s, and the shard wrote 72. After 27 s, over half of the writes were not archived.

**Cause.** The worker compared itself with the leader only after a round without any entry.

**Fix.** It also asks for a barrier once a second while entries arrive. It leaves a replica that claims to be current but has not reached the previous barrier, and one with which
the backlog grows. A round reads from one replica for at most 2 s.

**Cost.** One barrier a second for each busy shard. An idle one already had two.

**Test.** `ArchiveFaultTest.leavesAFollowerThatDeliversEntriesButFallsBehind`.
