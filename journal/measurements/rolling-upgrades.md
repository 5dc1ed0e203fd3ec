# A rolling upgrade between two builds

## Method
The newer build is 91e0d8e9, or e7c4d748 on the idle machine. The older one is the same commit without the code that compresses the cluster state, and supports only cluster version 1.
Six node processes in three zones use TLS and a shared configuration. All clients are of the older build, and run from start to end:

- `check run` with both workloads.
- A Java client with default options and 48 sequential callers, each of which deposits or transfers and then sleeps for 50 ms. A **gap** is the time between one caller's successes, including that sleep.
- `changes wallets --snapshot`, and `archive run`. A backup is taken in each pass, while the releases are mixed.

1. Upgrade, roll back and upgrade again, one zone at a time, as the manual says. Three of the nine stops are SIGKILL, and one of those zones stays down for 8 s. One node is paused, and one cut off, for 1.5 s.
2. Return one node to the older build, and kill it. Restart another node meanwhile. `finalize` refuses while the zone is down, while that node is old, and while it is dead.
3. Remove it, and finalize. The older build on the removed node then exits with 78, within 2 to 3 s on the busy machine.
4. Empty one node, and crash a zone.
5. Compare the feed's result and the archive's, read by both builds, with an export. Restore a backup of the rollback into a new cluster of version 2, and one of version 2 into the older build.

## Results

| Cores | `warmUpMs` | Longest gap, ms | The same without a fault | Failed Java calls | Violations in `check` | Step 5 |
|---|---|---|---|---|---|---|
| 4 shared ones for all ten JVMs, C1 only | 0 | **1,415** | 614 | 0 of 130,194 | 0 in 111,489 calls | equal |
| The same | 0 | **1,400** | 485 | 0 of 140,295 | 0 in 122,371 | equal |
| The same | 15,000 | 911 | 339 | 0 of 279,963 | 0 in 271,069 | equal |
| Idle machine: 2 for each node, 4 for the clients | 25,000 | 276 | under 150 | not seen | not seen | not seen |
| The same, concurrently | 25,000 | 289 | under 150 | not seen | not seen | not seen |

On the idle machine, the longest gaps were those of the paused node. Stopping or killing a zone cost at most 156 ms, and finalizing less than 150 ms in every run with a warm-up. Both runs completed step 4, but the
harness's time limit of 11 minutes ended them during step 5, before it had shown their verdicts.

Without a warm-up, most long gaps began about 2 s after a node had started to listen, presumably when it took its shards back with interpreted code. So keep the warm-up for a rolling upgrade.

The HTTP callers of `check` ignore readiness, and allow 1 s. They got up to 27 refusals from stopping nodes in a run, and timeouts mostly around the starts of cold nodes and the pause.

A first run reported no gap at all, because its Java client had failed to compile. The harness now waits for that client's first results.

## With the real 0.3.0
Started on one node of a running cluster of b781a51f, 0.4.0 exited with 78 after 1.8 s, and every file kept its size and time. That node then rejoined with 0.3.0. After a full stop, the cluster started at version 1 and was finalized.

The command of 0.3.0 could not parse the status of 0.4.0, because that counted HTTP errors in a map with an enum key, and one constant was new. Nodes read each other's status for `/health` and the console, so the next
new error code would have broken both during a rolling upgrade. The key is now a string. The derived older build could not have shown this.

## The gain of version 2
Encoded size of a complete state in which every shard has changed, and the least time of 300 encodings:

| Nodes | Version 1 | Version 2 |
|---|---|---|
| 300 | 12,296 bytes; 47 µs | 5,297; 107 |
| 1,000 | 41,695; 80 | 16,239; 241 |
| 1,000, all of them added after `init` | 205,302; 135 | 31,251; 1,067 |

With the new format written before finalization, `RollingUpgradeTest` fails at the rollback.
