# `prepare-stop` relied on a replica that lagged by seconds

**Found by** a model's independent test of slow disks. It was a regression of [the promotion of slow replicas](slow-replica-never-promoted.md).

**How it showed.** `status` called every stop safe while one follower had an fsync of 1.2 s. After a stop, the shard paused for 3 s.

**Cause.** One flag served both promotions and reports.

**Fix.** `FollowerStatus.caughtUp` is strict again. Only promotions read the new `lagBounded`.

**Cost.** Such a follower shows as catching up while the load lasts, as in 0.4.0.

**Tests.** `LearnerRateTest.promotesLearnerWhoseRoundTripKeepsItManyEntriesBehind`, and `reproductions/found/disks/prepare-stop-relies-on-lagging-replica`.
