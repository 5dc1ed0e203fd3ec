# A paused follower exhausted its leaders' heap

**Found by** a model's independent test of the [leases for large entries](catch-up-of-large-entries.md).

**How it showed.** A node was paused while it caught up on entries of 50 MB in 16 shards. Another node, with a heap of 512 MiB, halted.

**Cause.** `Replicator` released a read's charge once the follower was silent, but kept the frame. Each other shard then took the lease and queued its own.

**Fix.** The charge lasts as long as the frame. After five election timeouts of silence the leader drops both, and reads the entry again when the follower answers.
No large read starts for an unreachable follower.

**Cost.** A silent follower delays other shards' large reads on that node for 1 s instead of 0.2 s. After a longer pause, the entry is sent from its start.

**Test.** `LargeEntryMemoryTest.keepsNoUnchargedFrameForPausedFollower`.
