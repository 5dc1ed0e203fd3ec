# Slow retries delayed other scheduled calls

**Found by:** a model's independent test of the core.

**Symptom.** 100 failing calls of 10 ms made another partition's calls 1 s late.

**Cause.** Retries were queued in groups before the pace applied, and later calls waited behind them.

**Fix.** A retry pass is a paced queue like a partition's backlog.

**Cost.** A pass of slow calls takes longer.

**Test.** `ScheduledCallFairnessTest.startsCallOfClientOnTimeBesideSlowRetries`.
