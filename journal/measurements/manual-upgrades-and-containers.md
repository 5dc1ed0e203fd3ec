# A first reading of the manual, and faults during upgrades, in containers and in `prepare-stop`

A reader who had seen neither the code nor the journal followed the architecture page, the tutorial and three operating procedures. Then the same
mechanisms were tested under faults. No run lost a write or gave a wrong answer. `prepare-stop` had two bugs.

## What was confusing or wrong
The tutorial ran as written, in 62 s. So did the procedures, apart from these points. All are corrected.

| Where | Problem |
|---|---|
| Architecture | Steps 6 and 9 named methods of `Executor`, which only delegates. The classes that do the work, and the link between shards, were missing. |
| `status` | An emptied node of a new cluster, with its peers down, got advice about "an upgrade from b3c411d". `NodeLifecycleTest` covers it. |
| `status` | "Arbiters vote for nodes [0]" read like an election. |
| `init --shared-config` | It omitted `--data-directory`, and that the marker must stay until all nodes are ready. Following it literally can leave a new cluster unavailable. |
| `add-node` | It said to *move* the shared directory to the new host. |
| A swapped volume | The error named only `node.json`, which all containers share. |
| `upgrade status` | The manual said to check for "finalized", which the output never said. |
| Restarts | Nothing said how to find a local node's process, or what follows `prepare-stop`. Step 1 cannot succeed during an outage. |
| Upgrades | Nothing covered a zone that is down. |
| Containers | `status` calls nodes unreachable while they wait for the first start, which looked like a failure. |
| Replacing a machine | A removed node that returns does not exit with 78. It deletes its replicas, and keeps running. |

## Method
Each node was a process of the release archive at e7c4d748, in its own network namespace, on six shared cores. No other release has cluster versions, so the
"previous" and "next" ones were this release with another range in `ClusterVersions`. The upgrade from 0.3.0 used that release itself.

HTTP workers deposited 1 cent into up to 24 wallets and read them, retrying with the same request ID. Deposits return distinct balances, so an independent checker could
require each balance exactly once, and every result in real-time order. Five runs also had `hotshard check`, and seven a change feed that had to end at the final balances.

| Scenario | Calls | Result |
|---|---|---|
| Upgrade by zone, rollback, upgrade, finalize; the old release and an old disk afterward; four backups | 25,398 | Passed. The old release exited with 78. |
| Upgrade while a zone is lost, `remove-node`, finalize, `recover --destroyed-nodes`, then the next release with an emptied disk | 16,375 | Passed |
| From 0.3.0, with `add-node` before and after finalization, and a disk of 0.3.0 afterward | 10,780 | Passed |
| An archive through upgrade, rollback and finalization, restored into the previous release | 6,321 | All balances were equal. |
| Three restarts after `prepare-stop`, with a zone lost | 13,781 | Passed. The replicas spread again. |
| Six zone losses with mixed releases and faults during `prepare-stop`; all nodes killed when one had stored the new version | 17,899 | Passed, but three commands were refused |
| Shared configuration: empty, swapped and stale volumes, a marker that is deployed again, one replica | 11,926 | No cluster was healthy and empty. |
| A second process with one ID, on a cloned, empty or first-start volume, on the other side of a partition; six times | 12,754 | That side served nothing. |
| A leader with one follower is paused or cut off, in one or both directions, as the lost replica returns; 14 times | 46,797 | No stale read |
| 55 transfers by utilization, from a `/proc/stat` that was mounted for each node, with kills, pauses and partitions | 29,873 | Passed |
| 13 kills of a single replica, each while a compaction's `retaining-` file existed | 15,409 | The feed had all 7,577 values. |

## The bugs in `prepare-stop`
1. **Right after a loss, it waited until its timeout.** The controller still saw the nodes as live, so the single command started no repair, and an outage
   suspends the ordinary ones. The command is now repeated every second until the node can stop (`PrepareStopTest`).
2. **It said "add a node first" if the only free machine had the shard's arbiter.** That is the normal state of four machines, and of the directory on six, until
   `repairDelayMs` has passed. It now withdraws that arbiter at once, as an ordinary repair would (`ArbiterPolicyTest`). A first fix accepted only the hosts of
   arbiters, and so still refused while the node was deleting the withdrawn one.

## Not pursued
- When two nodes resolved one ID to different processes, the original always exited with 78 after the partition, and sometimes the duplicate too. The shards kept serving.
- A node that waits for the first start does not notice peers that start later, and its own marker names no cluster.
- The kills during compactions kept the page cache, so they were no power loss.
