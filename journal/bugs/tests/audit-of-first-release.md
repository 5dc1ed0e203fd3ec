# `bench --step audit` could not read a run of b3c411d

**Found by** the fault check of an upgrade, by a model.

**Symptom.** After an upgrade, the audit of a run that b3c411d had made failed with "Cannot map `null` into type `int`".

**Cause.** `plan.json` lacked three workload keys that were added later, and only workload files got defaults. Behind that
error was a second: `result.bin` had version 2, and only version 3 was read.

**Fix.** A plan gets the defaults too, and version 2 is read. It has no steal time, client gaps, or latencies by priority or
shard, so the report has 0 for those. A `churn` run of b3c411d passed its audit on the upgraded cluster.

**Cost.** None.

**Test.** `ReleasedStateTest`, on files that b3c411d wrote.
