# An independent test of the memory budget

All runs used separate server processes with the default JVM options, which shared three cores with their clients.

## Buffers of idle leaders

One node led 300 shards. A client made 1,200 calls in each step, four at a time, to different partitions.

| Live heap after | Before the [fix](../design/memory-budget.md) | With it |
|---|---|---|
| The start | 129 MB | 130 MB |
| Writes of 900 kB | 733 MB | 166 MB |
| Results of 900 kB | 976 MB | 180 MB |
| Results of 480 kB | The node halted | 174 MB |

b781a51f has the defect too: with 500 leaders it reached 995 MB, and then answered two calls a second.
All four cases of `IdleLeaderMemoryTest` fail without the fix.
