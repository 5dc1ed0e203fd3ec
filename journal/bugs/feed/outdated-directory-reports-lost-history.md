# An outdated directory made the feed report lost history

**Found by** a model's independent test of the change feed. After a power loss, the first node to start had missed an isolation. Within 30 s a valid cursor failed with
`HISTORY_LOST`.

**Cause.** The consumer took one node's cached directory as proof that the cursor's shard no longer existed.

**Fix.** Every node must send directories without that shard for 30 s (`DirectoryCheck`). A directory version in the cursor would need a new format, and a handoff can
name a shard that is newer than the consumer's directory.

**Cost.** If the shard is really lost, the feed waits until every stopped node has returned or been removed.

**Test.** `FeedAvailabilityTest.waitsForAShardThatOnlyAnOutdatedDirectoryLacks` and `reportsTheLossOfAShardThatNoNodeKnows`.
