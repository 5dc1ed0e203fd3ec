# The archive's worker stopped without exiting

**Found by** models' independent tests against S3 and a full file system. One stalled upload blocked the worker forever. A full store was never pruned, even with a lower retention.
By reading: expired credentials, or a store that refuses only the bases, were retried forever.

**Causes.** The socket's timeout does not apply to writes, and a directory had none. Pruning needed a successful write. The runner replaced a failed worker without a limit.

**Fix.** `TimeoutObjectStore` gives every request of every command a deadline, and repeats it twice with allowances for slower links. One fixed timeout would be too long for a stall or too
short for 64 MiB. After 5 s of failed writes, the worker deletes what has expired before any catalog records that. No space needs to be reserved, because readers now list the objects.
A failed base deletes its objects at once. The worker exits after 60 s without a written object or an answering node, or of refused bases.

**What went wrong.** With deadlines alone, one of two full runs against MinIO still stalled. MinIO locks a key for 30 s while it waits for a stalled body, so the repetition's
`100 Continue` came late. The likely cause is that the SDK then sent no body, and so held the lock again. Uploads no longer send `Expect`.

**Cost.** The worker needs its supervisor after a long outage. Until the next object after such a deletion, the `status` of 0.4.0 still lists the expired times.

**Tests.** `TimeoutObjectStoreTest`; `ArchiveCommandTest.failsIfTheStoreDoesNotAnswer`; `ArchiveFaultTest.prunesAFullStoreBeforeItCanWriteAgain` and `failsIfTheStoreRefusesEveryBaseAndKeepsNoUnfinishedOne`.
