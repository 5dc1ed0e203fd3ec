# A replica could not open on a completely full file system

**Found by** a model's independent test of limits.

**How it showed.** Another program kept an XFS volume full, and the node restarted. Its replica failed to open with "No space left on device", and served no reads.

**Cause.** An opening gave the log's preallocated space back, and then created a segment. A vote and `durable-end` each created a file too.

**Fix.** With under 1 MiB usable, the opening of an intact log needs no new block.

- It overwrites up to 1 MiB after the last record with zeros, syncs them, and continues that segment. No earlier record can then reappear.
- It keeps two spare files in the same way, for when that room is used up.
- If the temporary file of a vote cannot be written, the vote is overwritten in place. It fits in one sector, and a torn one counts as damage.
- `durable-end` is reused.

An arbiter still fails to open, because nothing pauses it, and the controller then replaces it (`ArbiterScenarioTest.replacesAnArbiterWhoseDiskStaysFull`).

**Cost.** Such an opening keeps up to 3 MiB that it formerly freed. No format has changed.

**Not fixed.** A log without preallocated space still cannot start a term (`opensLogThatHadNoSpaceToPreallocate`). Neither can one on a copy-on-write file system, by reasoning.

**Tests.** `FullFileSystemTest`, and `reproductions/known/limits/known-j21-full-file-system-closes-replicas`.
