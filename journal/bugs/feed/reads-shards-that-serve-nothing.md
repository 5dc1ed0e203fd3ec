# The feed read suspended and partly restored shards

**Found by** models' independent tests of the feed and of durability. A snapshot of a half-restored cluster had 206 of 300 wallets and ended normally. A stored cursor got
outdated rows from a shard whose witnesses had suspended it.

**Cause.** `Locate` had its own copy of two of the three conditions for serving, and `Read` had none.

**Fix.** `ServingState` decides for calls and for the feed. A replica reads it from its rows, once they have the current term's first batch. An invariant checks that a
leader's rows agree with its memory.

**Cost.** A suspended shard reports `HISTORY_LOST` only after its recovery, since its disks may still return.

**Test.** `FeedAvailabilityTest.readsNothingFromASuspendedShard` and `readsNothingDuringARestore`.
