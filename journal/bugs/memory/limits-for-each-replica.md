# Queues and caches were bounded for each replica, and not for the node

**Found by** a code review, by a model. It was computed from constants, and no real node was seen to fail.

| Holder | Old bound | Now also |
|---|---|---|
| A leader's queue | 48 MiB | An equal share of a fifth of the heap |
| A replica's log cache | 64 MiB | The same, with a pool of its own |
| Frames for a replica's thread | 16 MiB of clients, 64 MiB of peers | Four times that for the node, in equal shares |
| A relay's queue | 16 MiB for each shard | 64 MiB for the node, in equal shares |
| Clients' incomplete frames | 1 MiB for each connection | 96 MiB for the node. The connections that have sent nothing for the longest time close. |
| Frames for the peer loop | None | 128 MiB for the node |

Equal shares keep the queue's fairness among partitions and connections, which a pool that refuses whole frames would lose.

**Cost.** Up to four replicas, nearly nothing changes. With more, a busy shard cannot use the shares of idle ones.

**Still bounded only for each user.** A peer's unsent frames were, and [now have a limit](../network/unsent-peer-frames.md).
Each replica has `resultMemoryBytes`, as the manual says. The pools' limits add up to about the whole heap,
so they are no proof that it suffices.

**Tests.** `QueueShareTest`, `HandOffLimitTest`, `PartialFramesTest`, `RelayRouterTest.boundsQueuedCallsOfAllShards` and
`ReplicationTest.readsEntriesForSlowFollowerFromDiskAboveMaxCachedBytes`.

`MixedLimitsTest` mixes calls at all limits with faults on real processes, and found no bug. A variant with twice the calls and 24 shards also
passed before this change, at 2 GB of resident memory. It is no worst case: an earlier form passed with `HeapAccount.hasCapacity` disabled.
It passes with a heap of 128 MiB, and fails with 48 MiB, or if retries ignore their stored results.
