# A call saw the time from before a suspension

**Found by** a review of [the shard's time](../../design/shard-time.md), by a model. a1e7bf5d has it too.

**How it showed.** In the simulator, all machines were suspended for 4 s, as a laptop or a virtual machine's host can be. A call that
was sent afterwards saw a time 4 s in the past, so it could have checked out an expired hold.

**Cause.** A follower's report expires by the leader's monotonic clock, which stops during a suspension. The reports still looked recent,
and they proved that the leader's correct wall clock was ahead.

**Fix** (`FollowerClock`). A report expires once the leader's wall clock has advanced by over a heartbeat interval more than its monotonic
clock since the request. A slow monotonic clock causes that in every round trip, so the lesser growth of the last two is allowed for.
Otherwise such a leader would never have a time over slow links.

**Failed attempt.** The first fix only made the leader wait for newer reports, for at most an election timeout. Independent testing of it, by a
model, resumed the followers 300 ms after the leader, which by then had executed a write with the old time.

**A change to the simulator.** Its stale leaders had only a slow monotonic clock, which they can now notice, so they would execute nothing. Both
of their clocks are now slow, and they serve beside their successors as before. The fault `SLOW_CLOCK` still slows only the monotonic one.

**Cost.** One more clock reading for each poll of a leader and each response. After a forward step of its clock, calls wait for the next heartbeat. A
suspension that is shorter than a heartbeat interval is not noticed.

**Tests.** `ShardTimeScenarioTest`: `showsTimeOfArrivalAfterAllMachinesWereSuspended` and `showsTimeOfArrivalIfFollowersResumeAfterSuspendedLeader`.
`SlowLinkTimeTest.hasTimeWithSlowLinksWhileLeadersWallClockOutrunsItsMonotonicClock` checks the allowance.
