# The manual's `isolate` before a restore was refused

**Found by** a model's independent test of the archive. The new cluster ran the bundled application, which lacks the backup's partition kinds.

**Cause.** The check against misspelled kinds knew only the running application.

**Fix.** While no shard has data, an unknown kind gets a warning instead. A partition that is isolated already needs no known kind, so a misspelled one can be undone.

**Cost.** A misspelled kind creates a shard in an empty cluster.

**Tests.** `BackupCommandTest.keepsPauseOfBackupAndIsolationOfItsPartitionKind`.
