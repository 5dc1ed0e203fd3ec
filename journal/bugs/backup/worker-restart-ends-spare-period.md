# A worker's restart ended the period of a spare shard

**Found by** a model's independent test of erasure. While a spare shard's nodes were stopped, a worker's downtime stayed unrestorable. If the worker restarted more often than the retention period, the archive deleted no log.

**Cause.** `SpareShardObserver` kept the directory's version of the shard only in memory, so each worker started a new `SparePeriod`. A chain is dropped only once one period covers all retained times.

**Fix.** Each period has that version, and the next worker continues the period if the directory still has it.

The tester also suspected that a shard could count as spare while a move to it was unfinished. The simulator confirmed that the archive listed such times. The destination of a move is no longer spare.

**Cost.** One more field in a record that 0.4.0 ignores.

**Tests.** `ArchiveShardLifecycleTest`: `continuesThePeriodOfASpareShardWithoutAChainAfterARestart`, `deletesExpiredLogBesideAnUnreachableSpareShardAlthoughTheWorkerRestartsOften` and `archivesNoTimeWithoutAShardThatIsTheDestinationOfAMove`.
