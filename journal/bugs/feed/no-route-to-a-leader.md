# The feed stalled without a direct route to a leader

**Found by** a model's independent test of the feed. A snapshot omitted one shard, while `export` succeeded.

**Cause.** Only a leader answers `Locate`, and followers refused it.

**Fix.** After a replica was unreachable, the consumer lets a follower forward the request (`LocateForwarder`).

**Cost.** A new frame between replicas, so it needs cluster version 3.

**Test.** `FeedAvailabilityTest.readsASnapshotWithoutARouteToTheLeader`.
