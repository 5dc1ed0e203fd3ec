# The restore of a cut needed memory for deleted rows

**Found by** a model's independent test of the archive. A cut with one row did not fit 64 MiB, because 150 MB had been written and deleted since its base.

**Cause.** The restore sent the scan and then every change. Only the export merged them.

**Fix.** Both use `ChangeMerge`, which passes on each final row once. It indexes the changed keys, and reads the changes again for large values and results.
A restore also sends [some scanned values](restore-splits-full-pages.md).

Shards skip repeated chunks by their number, and merged chunks differ from those of 0.4.0. So the shards log a merged restore under the complement of the backup's ID (`RestoreId`).
A restore that 0.4.0 has begun continues unmerged, and 0.4.0 refuses to continue a merged one.

**Cost.** The changes are read once more. `restore` needs memory for the changed keys and small values; an export no longer keeps large ones.

**Tests.** `RestoreCapacityTest.needsNoMemoryForValuesThatTheChangesRemove`; `RestoreScenarioTest.continuesRestoreOfEarlierReleaseUnderItsId`.
