# A backup gave up during a series of faults

**Found by** the simulator, in seed 101441 of `list-append-relays` on c400c92d.

## How it shows
The backup fails with "10 copies of shardId=1 have failed", and the simulator requires a backup to retry until the faults end.
No data is lost, and the command reports the failure.

## Cause
Ten restarts of a shard's copy are the [documented limit](../../../docs/operate/backup.md). In this run, five copies ended because the source did not reply,
and five because it had deleted the log entries. The simulated replicas retain only 8 KiB of log for a backup, and none on a full disk.
Which of these two applied was not examined. The limit counted copies, however quickly they failed, so a short series of faults could use it up.

## Fix
The limit is meant to end a backup that can never keep up. Failures within a tenth of the timeout now count as one, so a backup gives up
only after failures that span the whole timeout, as it does for an unavailable shard. Such a backup therefore takes at least 60 s to fail.

## Test
`BackupScenarioTest.outlastsSeriesOfFailedCopies` and `failsIfCopiesKeepFailing`.
