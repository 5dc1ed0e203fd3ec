# A cut lacked a pause that began and ended while the worker was down

**Found by** a model's independent test of the operators' procedures. After the restore, the paused function's scheduled calls ran at once.

**Cause.** The log had only the revision of a pause, and the directory only the present names.

**Fix.** A shard logs the names with the revision (`PauseRow`), and a cut takes those of its highest revision.

**Limit.** Before cluster version 3, or before a cluster's first pause, no shard has the row, so a cut relies on the workers' readings. Those date a first pause back to the start of a downtime.

**Cost.** A field in a row that only cluster version 3 has.

**Test.** `ArchivePauseTest.restoresPausesThatBeginAndEndWhileNoWorkerRuns`.
