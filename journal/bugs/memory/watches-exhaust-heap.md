# Watches exhausted the heap

**Found by** a model's independent test of the limits.

**How it showed.** A node halted at about 990 open HTTP watches with different results of 1 MB. It also halted after 15,000 closed watches
with results of 64 KiB and an interval of ten minutes.

**Cause.** `WatchedRead` kept the last result to detect changes, and a closed one stayed until its next poll. A stream also kept its next
event while it could not write. No pool was charged for either.

**Fix.** A read keeps the SHA-256 digest of a result above 512 bytes, and leaves `WatchTable` at the client's next poll after its last watcher has closed.
`PendingEvents` charges unwritten events, each once however many streams share it. Beyond half of the pool for HTTP requests, the stream sends `OVERLOADED` and closes.

**Cost.** One digest for each poll of a large result; not measured. A slow reader can lose its stream and must reconnect.

**Tests.** `WatchTableTest` and `EventStreamTest`.
