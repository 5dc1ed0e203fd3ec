# An independent test of the memory budget

All runs used separate server processes with the default JVM options, which shared three cores with their clients.

## Buffers of idle leaders

One node led 300 shards. A client made 1,200 calls in each step, four at a time, to different partitions.

| Live heap after | Before the [fix](../design/memory-budget.md) | With it |
|---|---|---|
| The start | 129 MB | 130 MB |
| Writes of 900 kB | 733 MB | 166 MB |
| Results of 900 kB | 976 MB | 180 MB |
| Results of 480 kB | The node halted, in two of two runs | 174 MB |

b781a51f has the defect too: with 500 leaders it reached 995 MB, and then answered two calls a second.
All four cases of `IdleLeaderMemoryTest` fail without the fix.

## Other runs

| Run | Count | Result |
|---|---|---|
| Three nodes with four loops; maximum writes, results, arguments and loans at once for 45 s, with unread HTTP responses and paused nodes | 1, and 1 of b781a51f | No halt. At most 149 MiB were live after a full collection, and 163 MiB in b781a51f. Both left HTTP requests unanswered for 10 s. |
| The same with full rows and the least socket pools | 2 | No halt; at most 1,468 MiB resident, where the manual's table allows 1,546 without results |
| 100 HTTP batches of 64 results of 1 MB, and then 150 Java clients, on five nodes | 1 | No halt. Whether the clients used relays was not checked. |
| `isolate` under 15 MB/s of writes, with the destination paused for 3.5 s; then a follower's files removed three times amid frequent checkpoints | 1 | The move ended, and all 22,502 acknowledged rows were counted |
| One node with 500 shards | 1 | It starts, with 203 MB of live heap. Each replica takes 14 MiB of resident memory once it has rows, as in b781a51f. |
| `-Xmx400m` with 12 shards and a warm-up; `-Xmx256m` | 1 each | It starts; it exits with the amounts, which `local start` prints |

300 replicas with few rows took 15 GB of disk with the default `logSegmentBytes`. Six nodes with 1,000 shards would need about 42 GB of memory, and were not run.

## Changed tests and checks

- The simulator now checks the need for an operator only when its operator acts. That hides nothing, since a shard that stays stopped fails the liveness phase.
  But the waiver of witnesses was never checked. It now fails if a majority has not restarted since the shard last served. 450 seeds of three workloads pass.
- The sum of `SystemClockKeyTest` could hide one bad seed, so each seed must also reach 72%.
- `UnfinishedIsolationTest` scales its test of the limit with the new size. `CommitScenarioTest`, `WrongClockSimulationTest` and `LoopReplicaDriverTest` assert
  what they did. `DamagedReplicaTest`, `DataLossSimulationTest` and `BlockedLoopTest` are stricter.
