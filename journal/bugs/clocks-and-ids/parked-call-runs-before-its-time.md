# A scheduled call ran before its time after a correction of the clocks

**Found by** independent testing of the core, by a model, which saw it once. It was reproduced in the simulator.

**Symptom.** All clocks stepped back by 400 s, and a scheduled call then saw a time before its own.

**Cause.** When the time went back, the scheduler rewound its cursor, but a call that was already waiting for a row still executed.

**Fix.** A woken call whose time is in the future again ends without an execution. Its row is handed out when it is due.

**A regression of this fix,** found by independent testing of it, by a model. The scheduler noticed the step only while it could start calls. If the parked
ones were at their limit until the time had caught up, the withdrawn call stayed pending until a failover. Its end now rewinds the cursor.

**Tests.** `TimeAnomalyTest`: `runsParkedCallNoEarlierThanItsStoredTimeAfterCorrection` and `runsWithdrawnCallAlthoughOtherParkedCallsFilledTheirLimit`.
