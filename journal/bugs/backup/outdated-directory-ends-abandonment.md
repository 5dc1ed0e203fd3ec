# An outdated directory ended an abandonment

**Found by** a model's independent review of the [fix for reused shard IDs](archive-omits-reused-shard-id.md). A worker reached only a cut-off node for 18 s, and those times stayed unrestorable.

**Cause.** Any node's directory could end an abandonment. The current directory then started a new one at a later time.

**Fix.** A polled directory only raises the question (`AbandonmentChecker`). The abandonment ends once the directory's leader confirms that afterward, and from the time of the first doubt.

**Cost.** After a restore of copies, the archive lists times without the reused shard until that confirmation, for about 2 s more. A cut of such a time fails, since a range has no owner.

**Test.** `ArchiveShardLifecycleTest.keepsAnAbandonmentThatOnlyAnOutdatedDirectoryLacks`.
