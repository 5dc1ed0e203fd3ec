# A restart with a slow clock between two crashes refused writes

**Found** among the limits of the [confirmed time](slow-clock-and-crash.md), and reproduced by a model's independent test of limits.

**How it showed.** Of five replicas, one crashed, one restarted with a slow clock, and a third crashed. After 60 s all writes were refused.

**Cause.** The confirmed time is not stored, and was sent only while all voters reported.

**Fix** (`QuorumClock`). After a voter's restart, the leader also confirms a time without all reports, if the missing ones could not raise it by over 1 s.
A majority of wall clocks has reached that time, as before, so no replica's confirmed time feeds another's. No frame changes.

Confirming in that way at all times was rejected by reasoning: with one of three replicas down, a clock that drifts behind would lower the confirmed time.

**Cost.** If two clocks are behind by under 1 s, such a restart can lower the confirmed time to theirs.

**Limit.** The restarted replica gets no time while the other reporting clocks are no majority that agrees.

**Test.** `SlowClockRestartTest`, of which three cases failed before.
