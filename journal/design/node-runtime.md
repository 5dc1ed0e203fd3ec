# One node runtime for the server and the simulator

**Problem.** A review found that the simulator ran the production components with its own wiring. Two classes named `ReplicaHost`
opened and reopened replicas, and the agent's host, the relay's host and the routing of frames also existed twice. A fixed placement
had no witnesses, and the node's row budget was attached only by hand.

**Design.** `cluster/node` has the wiring, without I/O:

| Class | Job | Server | Simulator |
|---|---|---|---|
| `NodeRuntime` | The agent, the replicas, settings, the catalog and the budgets | `ServerPlatform` | `SimulatedProcess` |
| `ReplicaLifecycle` | Opening, failure, backoff and stopping, in the seven states of `ReplicaState` | `LoopReplicaDriver` | `SimulatedReplicaDriver` |
| `FrameDispatcher`, `FrameRouter` | Frames by type and by shard; permissions; hand-offs | `PeerLinks` | `SimulatedProcess` |

A frame takes the same threads and allocates the same objects as before. That follows from the code, and was not profiled.

**Witnesses with a fixed placement.** A separate witness component for the simulator would have been a second wiring again. So every
drawn cluster runs real agents, and the opening of the directory's replicas never ends, which is a state that a real cluster can have.
Scripted scenarios (`ClusterOptions.scripted`) still have no agents unless they ask for them, since they hold single frames and open replicas by hand.

## Where the two wirings differed

| The simulator | Resolution |
|---|---|
| Checked no permissions. Three tests exported rows through a relay as an application. | The server's rule. A simulated connection is an administrator's for an export. |
| Never called `receiveCalls`, so it did not decode ahead on the server's path. | The server's path |
| Handed no frame to another thread. | Every other node of a drawn cluster does, within the server's bounds. |
| Took no detours without a relay threshold. | Every drawn cluster does. |
| Reopened after 20 to 500 ms. | The server's backoff, of up to 5 s. The liveness phase waits for it before its operator acts. |
| Remembered failed openings across restarts, in true time. | Per process, on the node's clock |
| Had no row budget. | `ControlOptions.rowMemoryBytes`, or with a fixed placement the sum of the replicas' limits |

Differences that remain: each simulated replica has a file system and so a disk budget of its own; a frame for the same node passes
the simulated network; and that network reports no established connections, so a relay learns of them only from pings.

## Random streams

The network, each replica's disk, each poll timer, each agent's disk and each process now draw from their own generators. Faults and
workloads still share one.

## Changed tests

- `DamagedReplicaTest` failed with the new timing, because of [a defect](../bugs/storage/checkpoint-after-removed-files.md). It now runs at eight points between two checkpoints.
- `SystemClockKeyTest` requires 75% of the baseline's calls. Over 30 seeds, b781a51f gets 73 to 81%, and so does the runtime. Seed 1 went from 79 to 73%,
  and to 74% with the shared generator. The test now applies the same limit to the sum of seeds 1 to 10.
- `CommitScenarioTest.answersFirstReadOfTermWithLastWriteOfPreviousTerm` assumed which follower wins. It now uses the winner, with the same assertions.
- One test of `UnfinishedIsolationTest` put 24 MB twice on nodes with 48 MiB, which a server refuses. The class now has 56 MiB.
- `WrongClockSimulationTest` has witnesses. `DataLossSimulationTest` runs with and without them.
- `ReplicaHostTest` is now `LoopReplicaDriverTest`.

**Tried and reverted.** A shard can exceed its row memory by one call of 4 MiB, and a restore tolerates 10%. So a full node with less than 40 MiB
cannot restore its own backup. Adding 4 MiB to the tolerance made the expected failure of `RestorePlacementTest` pass, by hiding
an open defect that real sizes have too.
