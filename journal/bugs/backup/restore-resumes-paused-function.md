# A restore resumed a paused function

**Found by** a model's independent test of data transfer. The function's overdue scheduled call ran at once, and new calls succeeded.

**Cause.** A pause is a setting of the directory, which neither a backup nor an archive stored.

**Fix.** A backup has the attachment `paused-functions.txt`, and `restore` pauses those functions before it loads anything. An archive's catalog has the interval of each pause, widened to
the worker's readings of the directory around it. The worker also reads the directory as soon as a log has a new revision of the pauses. 0.4.0 ignores both additions.

**What remains.** An archive lacks a pause that began and ended while no worker ran.

**Cost.** A cut shortly before a pause, or in an outage of the worker before it, has the pause too.

**Tests.** `ArchivePauseTest`; `BackupCommandTest.keepsPauseOfBackupAndIsolationOfItsPartitionKind`.
