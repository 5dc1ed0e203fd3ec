# `archive status` missed the absence of a large base's last objects

**Found by** a model's independent test of the archive. `status --check` passed without the last of a base's 136 objects, and the restore failed.

**Cause.** The check of a listing took the number of objects from that listing. Only reading the whole base showed the loss.

**Fix.** The catalog records the last object of each file that has several, in a trailing field that 0.4.0 ignores.

**Cost.** About 60 bytes for each large base in a checkpoint. A base of 0.4.0, or one whose catalog a worker of 0.4.0 has rewritten, has no such name, and still needs `--verify-all` or the worker's background reads.

**Test.** `ArchiveFaultTest.findsTheMissingLastObjectOfABaseWithoutReadingTheBase`.
