# One wrong clock set a shard's time through an outdated confirmed time

**Found** by independent testing of [the confirmed time](slow-clock-and-crash.md), by a model. It was never released.

**How it showed.** Two clocks were 8 h ahead, the third node stopped, and the clocks were corrected. When one clock then stepped
1 h ahead, the shard's time followed it.

**Cause.** `ConfirmedTime` was replaced only while all voters reported. Both replicas kept the wrong time, so they had
"reached" whatever one wall clock showed.

**Fix** (`QuorumClock`). When any voter's confirmed time is over 1 s ahead of all reporting wall clocks, the leader replaces it
and sends the new one. Up to 60 s, it takes the time that it would use anyway, so a small adjustment of the only correct clock
causes no outage. Beyond that, it takes the time that a majority's wall clocks have reached.

**Cost.** With one replica down and one clock behind, a step of the other clock by over 60 s backwards discards the confirmed
time, until all voters report.

**A limit that breaks no promise.** With one replica down, correcting only one of two clocks that were ahead looks like a clock that falls behind.
The time stays ahead until the other is corrected too. The [guarantees](../../../docs/reference/clocks.md) require that: the time decreases only
if all running replicas' clocks are behind it. Otherwise one slow clock and one crash, which give the same readings, would set it back.

**Tests.** `WrongClockAndCrashTest.ignoresOneClockAfterConfirmedTimeWasAhead` and `correctsTimeOnlyAfterBothRunningClocksAreCorrected`.
