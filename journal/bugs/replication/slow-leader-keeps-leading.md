# A leader with a slow CPU kept leading

**Found by** a model that reviewed the limits in [placement.md](../../design/placement.md).

**Symptom.** A leader that is ten times slower refuses most of a load that its followers could carry.

**Cause.** It still sends heartbeats, and nothing compares the replicas' speeds.

**Attempt.** `LeadershipPolicy` transferred leadership once a leader had been overloaded for 5 s at under half of its own highest reply
rate. It then forgot that rate, so that equal nodes would not flap. One simulated run of each case, with `CrowdScenario`:

| Case | Result |
|---|---|
| The leader becomes ten times slower under load | One transfer; 5,948 paid orders/s, after 5,740 before the fault |
| All nodes become four times slower | No transfer |
| The leader is ten times slower before the load starts | **No transfer; 759 paid orders/s** |

It was not kept. It passes the test but misses the third case, which is the usual one for a sale. By reasoning, it also cannot tell a slow
CPU from costlier calls, and would then move an overloaded shard to a replica that has not compiled them. A fix needs a measure of
speed that followers report, such as the time to apply a batch, and so a change of the replication protocol.

**Fix.** [Replicas compare their speeds](../../design/slow-leaders.md). `SlowLeaderTest` has these three cases, and costlier calls.
