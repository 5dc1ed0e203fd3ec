# One stopped slice made the other workers empty the archive

**Found by** a model's independent test of the operators' procedures. After one worker's outage of a retention period, no time was restorable. The simulator showed the same with one slice, if a shard's chain had ended and it gave no base.

**Cause.** Each worker ended the retention period at the time of its own open chains.

**Fix.** No worker prunes the last time that the whole archive can restore (`RestorableEndTracker`). It reads all slices' last objects only when its period would pass the time that it last read.

Keeping a whole period before that time was rejected: values that were deleted before the outage would outlive their bound without need.

`HotshardArchiveBehind` also resolved a day after a worker's death. It now continues itself while its shard exists.

**Cost.** During such an outage, the running slices grow without a limit, and [keep deleted values](../storage/erasure-bounds-conflict.md). An operator who gives up an archive must remove the alert's rule.

**Tests.** `ArchiveDisasterTest.keepsTheLastTimeOfAStoppedSliceUntilThatContinues` and `keepsTheLastTimeOfAShardThatGetsNoNewBase`, and `alerts.test.yml`.
