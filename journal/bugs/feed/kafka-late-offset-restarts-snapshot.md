# A returning Connect worker restarted a snapshot

**Found by** a model's independent test of [the slice offsets](../../design/kafka-slice-offsets.md). No release has the bug.

**How it showed.** Without exactly-once, a worker was paused while the slice count changed from 2 to 4. When it returned, slice `2/4` took a second snapshot, and deleted rows got no tombstone.

**Cause.** A cursor was outdated if an overlapping offset had changed since its task last read it, which it did every 10 s. The returning worker stored a late offset, and its rejoining restarted the task a second later.

**Fix.** Each run has a random ID, and a cursor is outdated if another count's offset lists that ID. A run that began earlier cannot list it. The refresh is deleted.
A legacy offset has no ID, so it must now also be ahead to outdate a new one.
Since the later run must have read the earlier one, a task now reads all overlapping slices of a count above 128 that has run.

**Rejected by reasoning.** An ID that lasts until the next snapshot fails if the count changes back before the other count's first offset arrives. Counters fail because a late or legacy offset lowers them, and start times depend on the workers' clocks.

**Cost.** Offsets are larger. Where offsets cannot order two runs, a return to an earlier count replays changes instead of taking a snapshot. The design lists those cases, and the ones that can still lose a tombstone.

**Test.** `SliceOffsetsTest`, whose model now has late offsets, and `reproductions/found/offsets/returning-worker-restarts-snapshot`.
