# A node with an outdated cache deleted a shard's last replica

**Found by** a model's second independent test of abandonment.

**Symptom.** A node failed to store the directory while its spare shard was used again. The general nodes were restored from earlier copies, and abandoned the shard.
The node deleted the only copy of the second use's rows.

**Cause.** Replicas do not wait for their node's cache. [Two proofs](kept-replica-retains-deleted-rows.md) assumed that they do: the descent of the spare's record from the cached one, and the mark
that a controller sets once it has merged all caches.

**Fix.** Each use of a spare starts with a new membership version, even on the same nodes, and the shard logs it before any range arrives. Both proofs now also need the replica's
files to show a version below the abandonment's. Otherwise the replica must show that it has no range, or it stays and `status` names it.

Waiting for the cache would not help, since a follower accepts entries even if its node receives no directory. The other deletions do not rest on the cache: an arbiter has no data, a removed
replica compares its history with its successors', and only the process that the record names initializes a shard.

**Cost.** An isolation on a spare's own nodes takes one more membership change. A node closes an abandoned replica and reads its log before it deletes it.

**Reuse by release 0.4.0.** Its controller reuses a spare without a new version, as `reproductions/found/reuse/reuse-by-old-controller-deletes-last-replica` showed. The present cluster
version is no evidence, since the restored nodes can finalize before the last one returns. Nor is an entry of version 3 in the log, since a use can span the finalization.
Both proofs now apply only to a replica that started empty while cluster version 3 was active. Its marker's name ends in `-v3`.

Any other replica of an abandoned shard now stays if it owns a range, lacks its checkpoint or cannot open, and `status` names it. That covers replicas from before the finalization, for
as long as they exist, and those whose marker was lost. They can [retain deleted rows](kept-replica-retains-deleted-rows.md) until the operator deletes them. Release 0.4.0 deleted them.
`status` cannot see the marker, so it names every replica of an abandoned shard, including one that is about to be deleted.

**Limits.** These follow from the code, and no script shows them. A node that still runs release 0.4.0 deletes as before. A replica with a `-v3` marker is still deleted:

- if its files are damaged and the abandonment is proven, because they show no version;
- if it was rebuilt without a membership change during a use that release 0.4.0 began, its node never stored that use, and the abandonment is proven;
- if the restored directory changes the shard's members before the abandonment, and so reaches the version of the lost use.

**Tests.** `SpareShardRemovalTest`: `keepsReplicaWhoseLastUseIsMissingFromItsNodesCache` and `keepsReplicaWithALaterUseThanThatOfAProvenAbandonment`.
`UpgradedSpareShardTest`, `UnownedRangeTest.reportsOpenReplicaThatPrecedesAProvenAbandonment` and `ReplicaSupervisorTest.marksOnlyEmptyReplicaAsCreatedInV3`.
