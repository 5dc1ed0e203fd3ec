# Unread pages of the change feed ignored the limit of unsent replies

**Found by** a model's independent test of the limits, as a lead.

**Symptom.** A paused process with 400 Java feeds and one write of 4 MB added 480 MiB to a node's resident memory.

**Cause.** A replica refused a read only if its own connection had unsent bytes, so each connection got one page of any size.

**Fix.** A page above 128 KiB reserves its bytes as a large result does. Otherwise the replica sends a retryable refusal. The case above was not repeated on real processes.

**Cost.** While unsent replies fill three quarters of their memory, consumers that need large pages wait, and the refused pages were built for nothing.

**Test.** `FeedReplyMemoryTest`.
