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

## Between e3b10918 and 6538c8e0

Another model that had written none of them read the changes of 63 test files, and the history of `TourTest`. Those not listed only gained cases or followed a rename.

| Test | Change | Verdict |
|---|---|---|
| `TourTest` | The outage lasts 35 s instead of 3 s | **Lost a case**: a zone that returns while the controller still places arbiters. `ShortZoneOutageTest` has the former steps, seed and limits, and passes. |
| `ZonePolicyTest`, `ZoneAvoidanceTest` | Packet loss lasts 21 and 30 s instead of 1 and 10 s | On purpose: only lasting loss counts. The negative cases grew from 10 to 30 s with it, or they would have become vacuous. |
| `AccessTest` | Compares responses for five scopes, instead of each route's declared access | Stricter |
| `SchemaComparisonTest` | Accepts a rollback past an enum constant | On purpose. It now requires that the constant's index stays reserved. |
| `CodecsTest` | Refuses a `double` key instead of a `String` key | On purpose: string keys are valid |
| `DeployRemnantTest` | One more deploy, since the previous jar is kept | Stricter |
| `HotKeyDetectorTest` | Two more assertions | Stricter |
| `console.test.ts` | The hot partition gets writes instead of reads | Sound: identical reads merge, and no longer make a partition hot |
| `WitnessCheckTest` | No delay after a crash | Stricter |
| `DeferredFollowerTest` | A case is deleted | Its mechanism was reverted in ebbb36f3 |
| `FingerprintsTest` | Another constant | The format is unreleased. The released one's constant is unchanged. |
| `ReleasedWrongTimeTest` | None in that range | Its earlier change requires `reset-expiry-floor`, on purpose |
