# A scheduled call ran before its time after a correction of the clocks

**Found by** independent testing of the core, by a model, which saw it once. It was reproduced in the simulator.

**Symptom.** All clocks stepped back by 400 s, and a scheduled call then saw a time before its own.

**Cause.** When the time went back, the scheduler rewound its cursor, but a call that was already waiting for a row still executed.

**Fix.** A woken call whose time is in the future again ends without an execution. Its row is handed out when it is due.

**Test.** `TimeAnomalyTest.runsParkedCallNoEarlierThanItsStoredTimeAfterCorrection`.
