# A shard with a stalled executor was healthy, and not hot

**Found by** independent testing, by a model.

**Symptom.** 68,000 calls were queued for over 17 s. `status` said healthy, and listed no hot partition.

**Cause.** `ProgressMonitor` watched only the log, which has nothing to commit when nothing executes. Hot partitions are sampled from executed calls.

**Fix.** A leader that has had queued calls for 5 s, and has completed none, is `UNAVAILABLE`. While calls wait and none is sampled, the last hot partitions stay
listed, without replies. One that becomes hot only during the stall is not found. The leader does not hand over, because a stall that its calls cause would follow them.

**Tests.** `ProgressVerdictTest.reportsShardWhoseExecutorIsStalled`, `CallStatisticsTest`.
