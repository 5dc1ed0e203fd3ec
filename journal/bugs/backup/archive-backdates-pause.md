# A restarted worker dated a pause back to the archive's start

**Found by** a model's independent test of restore. The worker of a slice without shards restarted after a pause, and every earlier cut then had that pause.

**Cause.** A pause counts from the worker's previous reading of the directory. A worker without an open chain, or with a new shard that had no barrier yet, used time 0 for that reading.

**Fix.** A starting worker uses the time of its open chains, else the last end of a chain, else the latest time of the other slices, which have recorded the pauses until then.
A reading without a time keeps the time of the previous one.

**Cost.** A starting worker whose slice has no time reads the last object of every slice.

**Test.** `ArchivePauseTest.workerWithoutShardsKeepsPauseOutOfEarlierCuts`.
