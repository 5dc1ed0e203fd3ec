# An HTTP stream stayed open without a shard that its node could not reach

**Found by** a model's fault test of the feed. Half of the changes were missing for 40 s, while cursors kept arriving.

**Cause.** A stream ended only if its node could read no shard.

**Fix.** It ends with `UNAVAILABLE` once one shard has failed for 15 s, or for five times as long as the stream's first replays took.

**Cost.** A node cannot tell a cut link from an outage. So while a shard is down, its HTTP consumers change node at that interval, which delays the other shards by about 2 s each time.

**Test.** `FeedAvailabilityTest.reportsOneUnreadableShardAmongReadableOnes`.
