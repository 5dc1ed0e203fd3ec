# One shard's outage blocked the loans of a healthy owner

**Found** by a [check on real processes](../../measurements/loans-and-arbiters-check.md), by a model.

**How it showed.** Four unreplicated shards with heaps of 256 MiB had 7,000 calls/s, with some hot rows, and one was paused. After a few seconds, reads of free rows on the
other shards timed out until it resumed: "too many calls are waiting for rows from shard 3", which was healthy. With the default heap, the same load passed.

**Cause.** The paused shard had borrowed a hot row of shard 3, so that row's waiters counted against shard 3. An eighth of each shard's limit is kept for rows without
a waiter. But when the node's pool for waiting calls runs out, the limit falls to a small reserved part. The calls that had parked before then exceeded that part by themselves, and
their clients' retries kept them from expiring.

**Fix.** The reserved part counts from the least that the shard has been charged since the pool ran out. The bound is the same, the pool's content at that time plus one part for each
shard, but a shard that was above its part can now use it too. The paused run then parked 2 to 8% more calls on the two hot shards.

**Rejected**, without a trial: not counting calls that have claims. Those for an unavailable owner would then have no limit.

**Test.** `LinkMemoryTest.borrowsFreeRowWhileWaitersOfItsOwnersOtherRowFillTheHeap`.
