# New backups had expired results with deleted values

**Found by** a model's independent test of the archive. With a retention of 5 s, a backup had a deleted row's value 60 s later.

**Cause.** The scan copied whole result files, which stay until their last result has expired.

**Fix.** It omits the results below the expiry floor that the rows had at its start. The cut has at least that floor, so their retries get `REQUEST_EXPIRED`. An archive's bases use the same scan.

**Cost.** One comparison for each scanned result.

**Test.** `BackupErasureTest.backupOmitsExpiredResultsThatShareAFileWithLaterOnes`.
