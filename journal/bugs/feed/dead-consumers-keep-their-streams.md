# Consumers on a dead host kept their streams

**Found by** a model's independent test of the feed. Their replacements were refused for 15 minutes.

**Cause.** Cursor lines fit in the send buffer, so no write timed out before the kernel gave up.

**Fix.** `DeadPeerDetector` closes a feed's or watch's connection whose retransmissions have been unanswered for 20 s. `TCP_USER_TIMEOUT` would also close a live reader that pauses.

**Cost.** One system call for each streaming connection every 2 s.

**Test.** `DeadPeerDetectorTest` has the rule. Only the reproduction drops packets.
