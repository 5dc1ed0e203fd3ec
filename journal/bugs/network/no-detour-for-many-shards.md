# A client that was cut off from over 16 leaders took no detour

**Found** in the documented limits of a1e7bf5d, by a model. It was reproduced with a client and scripted nodes, and not on real nodes.

**Symptom.** A client cannot reach the leaders of 17 shards for which it has calls. It ignores the followers' offers to relay, and no call
gets a result. With 16 shards, all do.

**Cause.** `DestinationTracker` takes over 16 unresponsive shards for overload, in which a detour would repeat calls and add load.

**Fix.** The threshold comes from a [probe storm on 1,000 machines](../../measurements/scale-runs.md#1000-machines), so it stays for leaders that are only late.
But a client now accepts an offer once its connection to the leader has failed, which takes up to 3 s. It must then repeat those calls anyway, so the detour
adds none. Judging by the follower's round trip would be faster, but could misjudge an overload, and was not built. There was no run at that scale.

**Test.** `ManyShardDetourTest`.
