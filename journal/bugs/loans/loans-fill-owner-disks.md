# Writes through loans filled their owner's disks

**Found** by independent testing of the core, by a model.

**How it showed.** An isolated partition inserted lendable rows of a shard with small disks. No call was refused, two replicas failed
with ENOSPC, and the shard then served nothing.

**Cause.** A grant carried only the owner's spare memory, and the owner logged every loan and return.

**Fix.** A grant of an owner with a full disk allows no growth. Overwrites and scheduled calls can still add log, so an owner that has no
space even for deletions defers acquires and returns, which makes the borrowers wait.

**A regression of the first attempt,** found by independent testing of it: those messages stayed in their stream, and blocked the grants behind them. A read on
the full shard then kept a healthy shard's row lent. They now wait beside the stream, as during a fence.

**Cost.** In that state, calls that only read its rows from another shard wait too, and so do its own calls on rows that are lent.

**Test.** `FullOwnerDiskTest`.
