# Are the changed tests as strict as before?

A model that had written none of them compared these tests between 843ca04e and e62a574f, by reading.

| Test | Change | Verdict |
|---|---|---|
| `ControlPlaneTest.leavesABalancedClusterAndAQuickRestartAlone` | Compared the final members, instead of requiring the initial version | **Weaker**: a move and its reversal, a range move, or endless changes of arbiters passed. It now compares the data replicas and ranges every 100 ms, and requires a constant version for the last 20 s. |
| `PolicyTest.doesNotRepairWhileAThirdOfTheNodesIsUnresponsive` | Compared the data replicas, instead of requiring no change | **Weaker**: endless changes of arbiters passed. It now also requires no change once they are placed. |
| `PolicyTest.repairsAFewShardsAtATime`, `UnreachableLearnerTest` | Count changes of data replicas, not all changes | As strict for repairs, which are their subject |
| `RandomizedFaultTest` | Does not empty the leader's learners after a forced recovery | Sound: the test had emptied a majority of the next voters, which exceeds the fault model. The earlier variants draw the same faults. |
| `SimulationTest`, `VoterChangeTest` | A counter in the summary; a renamed argument | No assertion changed |
| `DeployRemnantTest` (589d0d8c) | Waits until the node has stored the staged deployment before it ages the uploads | Sound: a real upload expires long after that. The assertions are the same. |
| `DirectoryRecoveryTest` | An expected failure passes, releases continue the initial history, and three cases are new | Stricter |
| `DeploymentScenarioTest.runsNoJarThatConflictsWithLostDeploy` | No node may run the conflicting jar, and the checker exempts none | Stricter. The second restart tested a guard that the lineage has replaced, which `SchemaLineageTest` covers. |
| `RestorableCluster` | None in that range | |
| `CrowdTest`, `ScaleScenario` | `setCostFactor` for `setSlowdown` | The same costs as before. The reported speed stays constant, so no handover relieves the leader under test. |
| The servers' `TestCluster` | `slowLeaderPercent=0` | These tests run as before the handover existed. So only the simulator tests a handover, and no test checks the figures of `CpuSpeedMeter`. |

Two mechanisms had no test. Each new one fails when its line is removed.

| Mechanism | Test |
|---|---|
| A waiting call leaves its answered groups (24eca4d4) | `SeveralOwnersLoanTest.retainsNoFinishedCallOfItsGroupDuringOutageOfOtherOwner` |
| A recovering shard takes the lineage from a claim report | `RangeRecoveryScenarioTest.recordsSchemasOfLostArrivalBeforeItsRows` |
