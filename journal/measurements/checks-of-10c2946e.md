# The checks of 10c2946e

All ran at once on one 32-core machine, whose load average reached 177.

| Check | Result |
|---|---|
| `.ci/run` | Passed, as on 1377a636 |
| The history check, seven scenarios | All histories are valid, with 1.7 million calls. Six scenarios passed |
| Its scenario `expiry` | **Failed on availability**: at the end of a wait of 60 s for health, shard 2 had two candidates and no leader, during a change of its replicas. The cluster was healthy 27 s later. Its probable cause was [found and fixed later](../bugs/replication/pre-votes-expire.md). At the time it was neither traced nor repeated, so the machine's overload is not established as the cause |
| The regression scripts, power losses and upgrades | 138 passed, and none failed but the two that [fail on every release](power-loss-upgrades-and-regression-scripts.md) |
| New simulator seeds | 4000, without a failure |

## Simulations of earlier commits

| Commit | Run | Result |
|---|---|---|
| e705ca5a | 20,000 seeds | Four failures of two kinds, both fixed |
| cc348187 | 9,500 seeds | No failure |
| 6a5e9d01 | 54,500 seeds | Two failures of [one kind](../bugs/replication/resumed-deletion-removes-a-new-replica.md), fixed |
| d493fbb2 | `ZoneLossTest` on 1,000 nodes, in 113 minutes | Passed. The longest gaps were 224 ms for the event and 444 ms for a wallet shard. It restarted the hot leader only after its shard's repair, so it did not repeat the earlier gap of 2 s |
