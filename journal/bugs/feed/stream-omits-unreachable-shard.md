# An HTTP stream stayed open without a shard that its node could not reach

**Found by** a model's fault test of the feed. Half of the changes were missing for 40 s, while cursors kept arriving.

**Cause.** A stream ended only if its node could read no shard.

**Fix.** It ends with `UNAVAILABLE` once a shard that [serves other nodes](shard-outage-ends-streams.md) has failed for 15 s, or for five times as long as the stream's first replays took.

**Cost.** The next stream replays the log of withheld changes.

**Test.** `FeedAvailabilityTest.reportsOneUnreadableShardAmongReadableOnes`.
