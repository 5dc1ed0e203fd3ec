# An owner with a full disk kept logging the records of open loans

**Found by** a model's independent reading of the loans.

**Symptom.** While a borrower was down, its owner's log grew every 500 ms, although the shard refused writes for lack of disk space.

**Cause.** `Lender.refreshLoanRecords` ignored `WriteLimits`, and so used the space that is reserved for deletions.

**Fix.** It logs nothing while the disk is full.

**Cost.** If the log is trimmed meanwhile, a consumer that restarts during such a loan can get `CURSOR_EXPIRED`.

**Test.** `FullDiskTest.logsNoRecordsOfOpenLoansOnFullDisk`.
