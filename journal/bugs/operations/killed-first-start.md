# A kill during the first start left a new shard unavailable

**Found by** independent testing of the operator's tools, by a model. a1e7bf5d has it too.

**Symptom.** A node was killed while it formatted its replicas. One shard of the empty cluster then needed `recover`.

**Cause.** The next start formatted only empty directories. This one had a log without a hard state, which looks like a damaged replica,
and a shard's first election needs all its voters.

**Fix.** The file `format.unfinished` exists during the format, and the next start deletes such a directory's files. Treating any short
log without a hard state as unfinished was rejected, because that can also be a replica that has voted.

**Test.** `InterruptedFirstStartTest`.
