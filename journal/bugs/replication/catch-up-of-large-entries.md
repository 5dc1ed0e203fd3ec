# Replicas of one node loaded large entries all at once

**Found by** reading, in the search for other holders after [concurrent large deletions](concurrent-large-deletions.md).

**Cause.** A follower kept all fragments of a frame, a leader read an entry from disk for a lagging follower, and a restarted replica read one to apply it.
No pool counted those. So a node that caught up on many shards held 50 to 100 MB for each, and so did their leaders.

**Fix.** `EntryCharge` leases each of the three above 8 MiB, from separate pools, so that no holder waits for another. A read waits. A follower treats a frame
without a lease as lost, which the protocol already repairs. The charge of an abandoned frame ends after 5 s, and that of a read once its follower stops answering.

**Cost.** A node receives one of the largest entries at a time, and the leaders of the others send theirs repeatedly meanwhile. Withholding the
acknowledgements would save that traffic, but would still buffer a window of 8 MiB for each shard.

**Tests.** `LargeEntryMemoryTest` has a case for each.
