# The export of a cut exhausted the heap

**Found by** a model's independent test of data transfer. After small log objects came nine of up to 65 MiB, on a machine with 1 GiB.

**Cause.** The reader derived the number of objects to prefetch from the sizes of the previous ones.

**Fix.** It reads the headers first, and fetches up to 16 MiB, or one part. All shards of a process together fetch at most an eighth of the heap, or one part.

**Cost.** With a small heap, fewer shards are read at once.

**Tests.** `ArchivedShardReaderTest`.
