# A call saw the time from before a suspension

**Found by** a review of [the shard's time](shard-time.md), by a model. a1e7bf5d has it too.

**How it showed.** In the simulator, all machines were suspended for 4 s, as a laptop or a virtual machine's host can be. A call that
was sent afterwards saw a time 4 s in the past, so it could have checked out an expired hold.

**Cause.** A follower's report expires by the leader's monotonic clock, which stops during a suspension. The reports still looked recent,
and they proved that the leader's correct wall clock was ahead.

**Fix** (`QuorumClock`). If the leader's wall clock has advanced by over a heartbeat interval more than its monotonic clock since a report's
request, that report counts as missing in the wait for a decisive report. The wait still ends after an election timeout.

**Rejected.** Discarding such reports would stop a shard for good whose leader has a slow monotonic clock and slow links.

**Cost.** One more clock reading for each poll of a leader. After a forward step of its clock, calls wait for the next heartbeat. A
suspension that is shorter than a heartbeat interval is not noticed.

**Test.** `ShardTimeScenarioTest.showsTimeOfArrivalAfterAllMachinesWereSuspended`.
