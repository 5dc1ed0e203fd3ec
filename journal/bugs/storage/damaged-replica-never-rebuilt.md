# A replica with unreadable or removed files was never rebuilt

**Found by** independent testing of storage, by a model.

## How it showed
- With `EIO` on one checkpoint file, the replica failed to open every 5 s, and its shard had no fault tolerance.
- After its data directory was emptied, a running node stayed "verified" and "catching up", and logged nothing.

## Cause
Only a wrong checksum counted as damage. An absent directory had 0 usable bytes, so the leader paused that follower, and no
write ever failed.

## Fix
Both replicas start again empty, but only on evidence that a majority of others has the data.

- **Read errors** (`UnreadableReplicaPolicy`). After three failed openings, the directory is emptied if a leader has kept sending
  heartbeats for 45 s, and at least ten election timeouts. It then has a quorum without this replica. This covers every kind of file.
- **Removed files.** Each measurement of the disk looks for the log's files. Without them the replica refuses writes, hands over, and
  asks for a [`DiscardPermit`](no-space-for-two-checkpoints.md) before it gives up its rows in memory. The node then locks and
  marks its data directory again.

Counting repeated read errors as damage was rejected, although the first test asked for that: a passing fault of shared storage would
have invalidated all three intact replicas. The first check for removal looked for an empty directory, and missed a replica
that had since written a vote.

Independent testing of the fix found two regressions. With a wait of 3 s, a follower that restarted during a read fault of all disks deleted its
intact files; the leader then failed to read its own, and the shard needed `recover`. And an emptied node did not store the application again, so
emptying all nodes in turn lost the deployed jar. `VersionRegistry.completeFiles` now notices the missing files.

## Cost
Each measurement lists the replica's directory.

## Limits
- A replica that writes to a removed directory before the next measurement fails and reopens at once, as before.
- Each failed opening still adds an empty segment, while the shard has no leader.
- A read fault of all disks that outlasts the 45 s needed `recover`, until [a later fix](read-fault-stops-shard.md).

## Tests
`DamagedReplicaTest`, which replaces `UnreadableCheckpointTest`, and `EmptiedRunningNodeTest`.
