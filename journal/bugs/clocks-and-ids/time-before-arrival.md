# A call saw a time from before its arrival

**Found by** a model's review of the costs that [two](stale-time-after-suspend.md) [earlier](slow-link-stops-time.md) fixes had recorded.

## After a short suspension
**How it showed.** In the simulator, a call that followed a suspension of all machines for 2 to 30 ms saw the time from before it.

**Cause.** A report expired only if the leader's wall clock had gained a heartbeat interval on its monotonic clock. After a smaller step, the reports proved that the correct clock was ahead.

**Fix** (`FollowerClock`). A report expires after a gain of over 1 ms, the error of rounding. Up to that, its upper bound advances with the leader's wall clock.

**Cost.** After a small forward step of the leader's clock, calls wait for the next report, for up to a heartbeat. So do an idle shard's calls while its leader's monotonic clock is slow.

**Test.** `ShardTimeScenarioTest.showsTimeOfArrivalAfterAllMachinesWereSuspended`.

## With one slow follower and one clock behind
**How it showed.** One follower restarted with its clock an hour behind, and the other's link suddenly took 1 s. The quorum's time was an hour old until the slow follower had reported twice.

**Cause.** The first slow report looks like one that waited during a pause of the leader, so it was ignored.

**Fix** (`QuorumClock`). Such a report still bounds the clock from below, and now counts for that while the follower is reachable. The time is then behind by at most the report's transit, as the manual promises for one wrong clock.

**No fix exists before that report.** The leader reads t, the fast follower reads an hour less and has no confirmed time, and the third voter is silent. A leader whose clock is an hour ahead, with the
third voter down, sees the same. That leader must serve, and must not use t. So until the slow follower answers, it counts as down. The report's transit likewise cannot be told from a pause until the second one.

**Test.** `SlowLinkTimeTest.usesFirstReportOfSlowFollowerIfOtherClockIsBehind`.
