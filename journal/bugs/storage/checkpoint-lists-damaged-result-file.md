# A checkpoint listed a damaged result file, and replaced the intact log

**Found by** a model's second independent test of damaged disks. It was a regression of [the repair through a rebuild permit](bad-sector-never-repaired.md).

**How it showed.** A retry read a damaged result file. After the next checkpoint and a restart, a sole replica had lost all rows, and a shard of cluster version 2 needed `recover`.

**Cause.** Damage no longer reopened the replica, these replicas get no permit, and checkpoints ignored the damage.

**Fix.**

- No checkpoint starts or is published while it would newly list a file whose read has failed.
- If no listed file has failed, a wrong checksum or 60 read errors reopen the replica. Its replay writes the results again.
- Before cluster version 3, a follower with a wrong checksum in any result file reopens without a permit, as in release 0.4.0.

**Cost.** As in release 0.4.0, such a reopening stops a shard that already lacks another replica. The log grows while checkpoints wait.

**Open.** A listed file stays unreported if no rebuild is possible. If an unlisted one fails too, that replica takes no more checkpoints.

**Tests.** `ResultFileRepairTest`, and `sole-replica-keeps-damaged-result-file` and `damaged-result-file-stays-before-finalize` in `reproductions/found/sectors`.

**A regression of this fix**, found by a model's independent test: after 60 s of read errors on all nodes, replicas reopened without a permit, and the shard then needed `recover`. With one follower down, errors on the leader alone stopped it.
Release 0.4.0 does not reopen for read errors. Now only a sole replica does. Before cluster version 3, one of several replicas therefore takes no checkpoint while such a file stays unreadable, until its node restarts.
The tests are `ResultFileRepairTest.keepsServingWithUnreadableFileWhileAFollowerIsDown`, and the expected failure `rewritesUnreadableFileInClusterVersion2`, which was an ordinary case before.

**A second regression**, found by a model's independent test of the core: during read errors on all of its files, a sole replica closed after 60 s and could not reopen, so it served nothing, and gave up the intact rows in its memory.
`ReplayInputVerifier` now reads the checkpoint and the log first, and repeats that once a minute while it fails. A fault that starts between that read and the reopening still closes the replica.
The tests are `ResultFileRepairTest.keepsSoleReplicaOpenWhileItsReplayCannotReadAFile` and `reproductions/found/quorums/sole-replica-closes-during-read-fault`.
