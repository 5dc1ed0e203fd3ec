# One slow clock and one crash refused all writes

**Found** in the documented limits of a1e7bf5d, and reproduced by independent testing of operations, by a model.

**How it showed.** Of three replicas, one had a clock 600 s behind and another was killed. The shard's time stood still, holds did
not expire, and after 60 s every write got `UNAVAILABLE` or `INVALID_REQUEST_ID`.

**Cause.** The time is what a majority has reached, and the slow clock was part of the only majority left.

**Fix** (`ConfirmedTime`). While all voters report, the leader sends the quorum's time to its followers, and each replica advances
it by its own monotonic clock. While a report is missing, a replica has reached a time if its wall clock or its confirmed time
has. A majority is still needed, and at least one wall clock must have reached the time too, so a correction of the clocks takes
effect. Nothing is confirmed in that state, so no replica's error can accumulate in another.

| Option | Verdict |
|---|---|
| Advance the dead replica's last report by the leader's monotonic clock | A leader whose clocks run fast would have two votes, and a new leader has no such report. Not built. |
| Accept request IDs by the leader's clock | Writes would see a time that stands still, and check out expired holds. Not built. |

**Cost.** Each append and each response has 8 more bytes.

A replica that restarts while another is down needed a [later fix](slow-clock-restart.md).

**Test.** `WrongClockAndCrashTest`. `RefusalTest.blamesTheClocksWhenShardTimeLags` expected the outage, and now slows two clocks.
