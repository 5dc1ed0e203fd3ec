# A node that had not started made the directory depend on one zone

**Found by** a model's independent test of the controller. In the zones a, b, c, a and a, `add-node` for zone b grew the directory to a, a, a, b and c.

**Cause.** The number of replicas counted every registered node, but only live ones get replicas.

**Fix.** A directory of three grows only if the same rule also allows that for the live nodes.

**Test.** `ZonePolicyTest.keepsThreeDirectoryReplicasWhileTheNodeThatFiveNeedIsDown`.
