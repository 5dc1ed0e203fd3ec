# A client that is cut off from over 16 leaders takes no detour

**Found** in the documented limits of a1e7bf5d, by a model. It was reproduced with a client and scripted nodes, and not on real nodes.

**Symptom.** A client cannot reach the leaders of 17 shards for which it has calls. It ignores the followers' offers to relay, and no call
gets a result. With 16 shards, all do.

**Cause.** `DestinationTracker` takes over 16 unresponsive shards for overload, in which a detour would repeat calls and add load.

**Still open.** No fix was attempted. The threshold comes from a [probe storm on 1,000 machines](../../measurements/scale-runs.md#1000-machines). A client would
have to tell cut links from overload, and such a rule needs a run at that scale.

**Test.** `ManyShardDetourTest.reachesSeventeenShardsThroughFollower`, which is expected to fail.
