# A rebuilt replica kept its old files without a report

**Found by** a model's independent test of replica deletion. It was a regression of [an earlier fix](unreadable-replica-deletes-second-copy.md).

**How it showed.** After a restart of all nodes, read errors made a follower rename its files to `abandoned-*`. They kept the rows of a deleted partition, and `status` was healthy.

**Cause.** With an unreadable hard state, nothing proves that the files belong to the leader's timeline, so they must stay. But `LogListing` reported only `abandoned-log-*` files.

**Fix.** `status` warns of every `abandoned-*` file of a replica, also of those that a forced recovery has kept.

**Cost.** Only an operator deletes these files. The warning ends if the replica moves to another node.

**Test.** `CopyDestructionTest.reportsRenamedFilesWhoseTimelineIsUnreadable`.
