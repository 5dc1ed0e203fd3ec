# A node with an outdated cache deleted a shard's last replica

**Found by** a model's second independent test of abandonment.

**Symptom.** A node failed to store the directory while its spare shard was used again. The general nodes were restored from earlier copies, and abandoned the shard.
The node deleted the only copy of the second use's rows.

**Cause.** Replicas do not wait for their node's cache. [Two proofs](kept-replica-retains-deleted-rows.md) assumed that they do: the descent of the spare's record from the cached one, and the mark
that a controller sets once it has merged all caches.

**Fix.** Each use of a spare starts with a new membership version, even on the same nodes, and the shard logs it before any range arrives. Both proofs now also need the replica's
files to show a version below the abandonment's. Otherwise the replica must show that it has no range, or it stays and `status` names it. No format changes.

Waiting for the cache would not help, since a follower accepts entries even if its node receives no directory. The other deletions do not rest on the cache: an arbiter has no data, a removed
replica compares its history with its successors', and only the process that the record names initializes a shard.

**Cost.** An isolation on a spare's own nodes takes one more membership change. A node closes an abandoned replica and reads its log before it deletes it.

**Limits.** A controller of release 0.4.0 reuses a spare without a new version. Damaged files show no version, so a proven abandonment still deletes them.

The first limit is open, and `reproductions/found/reuse/reuse-by-old-controller-deletes-last-replica` shows it. No fix was built. The present cluster version is no evidence, since the
restored nodes can finalize before the last one returns. Keeping every replica that was created below version 3 would [retain deleted rows](kept-replica-retains-deleted-rows.md).

**Tests.** `SpareShardRemovalTest`: `keepsReplicaWhoseLastUseIsMissingFromItsNodesCache` and `keepsReplicaWithALaterUseThanThatOfAProvenAbandonment`.
