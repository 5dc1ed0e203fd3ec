# A shorter election timeout could cause an election

**Found by** a model that reviewed the journal, where [one run](../../design/cluster-settings.md) had an unexplained term after `electionTimeoutMs` changed.

**Cause.** Each node gets a changed setting by itself. A leader sends five heartbeats per timeout. If the new timeout was below that interval,
and both followers got it first, they elected another leader between two heartbeats. Only the opposite order had been handled.
The logs of that run are gone, so this is a possible cause of its election, and not a proven one.

**Fix.** For 5 s, a follower's election timer keeps the previous timeout. The heartbeat interval still shortens at once.

**Cost.** A failover within those 5 s takes as long as before the change. A leader that gets the setting even later can still be replaced.

**Test.** `ElectionTimeoutChangeTest`.
