# Tests that had been weakened before release 0.4.0

**Found by** a model that reviewed the history from b781a51f to bff32d59.

| Test | What it had lost | Now |
|---|---|---|
| History check | `require_health` started added nodes | It does not. `large_rows` can therefore meet [the wait for such a node](../../design/destroyed-nodes.md#a-node-that-was-added-and-never-started) again. The check was not rerun. |
| `ZoneLossTest`, `TourTest` | The load paused while replicas changed, or those seconds were only printed | The load continues, and each second has the limits of the steady steps. Both pass, and take about 100 s on a busy core. |
| The same | A leader restarted in no time, and only once all shards had arbiters | In `ZoneLossRestartTest` it crashes before its shard's repair, and restarts after 4 s. The sale stops for 4,095 ms, so the limit of 1,500 is **expected to fail**. A commit needs two data replicas. |
| `SalePolicyTest` | Its tour shrank with a leader's default capacity | `FullTourPolicyTest` has the full tour. Accepting it by default is **expected to fail**. It is placed in 6 s; the first limit of 4 s is still missed, and is no promise. The bound of 19 nodes belonged to [a replaced packer](../../design/many-sales.md#using-the-reserved-nodes). |
| `TourDates` | It declared the former capacity | It has the default, and forces the command as the benchmark does. The runs on 120 and 300 simulated nodes were not repeated. |
| `UnuploadedJarTest` | Its control declared the crashed node destroyed | The original control is back, and **expected to fail**, since that node is a witness. Another case serves once the node returns. |
| `ReusedIdAcrossClientsTest` | It required a retry's conflict | It requires the first result, which is **expected to fail**: [no fix exists](../requests/retry-conflicts-between-clients.md). A second case requires one execution. |
| `IdDependentKeyTest` | It required IDs out of order | [That fix](../clocks-and-ids/computed-keys-commit-out-of-order.md) had already corrected it |
| `OrderSyncExampleTest` | No case had a first start with an earlier order | One has, and passes |
| `SimulatedShard.checkStepIsNeeded` | Any voter set since the last service could justify a waiver, with any later restart | A voter set must have lacked an uninterrupted majority while it was current. The original rule stays wrong, because a joint configuration can end during the wait that it caused. |
| `SeveralOwnersLoanTest` | A revert deleted two cases | Both are back, without the assertion on the reverted timeout |
| `bench full-order` | 12,000 outstanding calls on four threads | 32,768 on two again. One audited run on four busy cores passed. The [figure of 36%](../../measurements/figures-before-0.4.0.md) had the lighter load. |
