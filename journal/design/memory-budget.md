# One memory budget

**Problem.** A review added up the limits. The 12 heap pools took 102% of a heap of 1 GiB, whose exhaustion halts the node. Outside them were
the hand-offs to replicas (384 MiB with the agent's) and to the peer loop (128), the relays' queues (64), the answers of each leader and
relay (24), and each move (64). The limits of unsent peer frames (128), partial frames (96) and HTTP bodies (64) are in direct memory, and so
was one of the heap pools. No load was shown to reach them together.

**Options.**

- One shared counter would let any use take the whole heap. But queued calls could then take the memory that their own batches need.
  Independent pools cannot deadlock.
- A larger default heap would take the memory from the rows.
- Smaller independent pools were chosen, because the on-sale uses a small part of each.

**Reserves.** The collector gets a quarter of the heap, or the young generation if that is larger. Full pools then fit in the old
generation, and a function's 128 MiB in the young one. The live heap of one node of b781a51f, after a full collection:

| Shards, all led by the node | Idle | After background load |
|---|---|---|
| 2 | 25 MB | 35 MB |
| 42 | 38 MB | 125 MB |

So the process gets 48 MiB, and each replica 2 MiB: a leader took 2.3 MB, and usually a third of the replicas lead. The count is that of the
cached directory at the start, plus two. The default heap leaves 689 MiB for four replicas.

That refused nodes with over 330 replicas, which b781a51f ran, and a node can reach that count through repairs and then fail to restart. 500 idle
leaders take 198 MB. So the replicas now get 2 MiB each only up to a quarter of the old generation, and at least 1 MiB each.

**Buffers of idle leaders.** Each leader kept the arrays of its largest calls, and up to 2 MiB of cached rows, outside every pool. One caller
[filled the heap](../measurements/memory-limits.md) of a node with 300 leaders. Lower constants would make a hot shard allocate for each batch. Instead, a leader
that has closed no batch between two timers, 10 ms apart, trims them to about its reserved part of the pool of batches, which it does not use then.

**The machine.** With 8 GiB, full rows, a full heap and full socket buffers exceeded the memory by 0.4 GiB. A lower default of `rowMemoryBytes` would
stop the writes of full nodes at an upgrade, and leave no room for a repair at the target's size. Constant pools that fit would have 38 MiB on
every such node. So the socket pools get what the other limits leave, at least 32 MiB, plus the unused row memory. The agent's poll updates that.

**Pools.** The peaks are from a temporarily instrumented build: `churn --fault kill --queue 40000` on three nodes with four loops each.

| MiB | Before | Now | Peak |
|---|---|---|---|
| Client frames for replicas | 64 | 21 | 0.25 |
| Peer frames for replicas | 320 | 34 | 8.5 |
| Frames for the peer loop | 128 | 21 | 1.75 |
| Call queues | 200 | 96 | 3.25 |
| Waiting calls | 100 | 103 | 5.25 |
| Batches | 60 | 41 | 2 |
| Client replies | 80 | 41 | 0.75 |
| Link sends; link receives; borrowed rows | 40; 40; 60 | 28; 28; 41 | below 0.25 |
| Exports; their requests | 30; 10 | 14; 7 | 0.25 |
| Log caches | 200 | 83 | not measured; beyond it, entries are read from disk |
| Relays | 64, and 24 each | 28 | not measured |
| Answers; moves | 24; 64 each | 28; 34 | not measured |
| HTTP requests | 80 | 41 | not measured |

Waiting calls keep their size, since a new leader with slow owners can park a whole backlog. A move now fails once about 34 MiB of
changes wait for a stalled destination, instead of 64.

**The on-sale.** `churn` with a stall of 600 ms, which queued over 40,000 calls, ran three times alternately with b781a51f. Three nodes and
the generator shared three cores, so every run was invalid for its send lag, and the latencies show nothing. All audits passed.

| Run | Shed now | Shed by b781a51f | Paid p99 now | Of b781a51f |
|---|---|---|---|---|
| 1, with steal time | 197,833 | 401,139 | 1,008 ms | 1,343 ms |
| 2 | 0 | 0 | 297 ms | 135 ms |
| 3 | 0 | 0 | 950 ms | 303 ms |

Two runs that killed the leader shed 104,047 and 227,354 calls. The reports name the client's shedding, and the second run gave the peaks above.

**Large entries.** One entry can have 57 MiB, which no account may add to its pool. Such units take a `HeapLease`, which has no reservation: all leases
of a pool together exceed its shared half by one unit. [Deletions](../bugs/replication/concurrent-large-deletions.md),
[the feed](../bugs/replication/feed-of-large-entries.md) and [replication](../bugs/replication/catch-up-of-large-entries.md) use six pools that way.

**Not covered.**

- A lease counts an entry once, but its holder briefly has two or three copies. All six uses at once can exceed a heap of 512 MiB.
- Each account can exceed its part by one unit of work. For a move, that is a chunk of up to 16 MiB.
- An application's static data ([which is unbounded](../bugs/memory/static-data-halts-node.md)) and expanded jar, the spare buffers of leaders that are never idle, and the warm-up's scratch nodes use the collector's reserve.
- Up to 1 MiB for each peer that is being dialed is on the heap, but charged to the socket pool. The partial frames of peers are not charged.

**Changed tests.** The server's `HandOffLimitTest` is now `BlockedLoopTest`, and allows the pool plus one frame per replica instead of 256 MiB.
