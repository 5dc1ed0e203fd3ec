# Unread replies of many connections exceed a node's memory

**Found by** independent testing of [the limits on replies](bug-reply-buffers-exhaust-heap.md), by a model. a1e7bf5d has it too.

**How it showed.** 100 Java clients each kept 200 reads of 1 MB pending, and their process was paused. The resident memory of a
leader without rows rose from 640 MB to over 2 GiB, in 3 of 3 runs. With replies of 1 KB it stayed at 676 MB.

**Cause.** `Connection` allows each connection 64 MiB of unsent bytes, and nothing bounds their sum. `isWritable` ignores the frames
that wait for the socket's loop, and a call that resumes after a loan does not test it.

**Not fixed, and not attempted yet.** The plan is to charge unsent bytes to a pool of the node, and to close the connection with the
most when that pool is exhausted.

**Test.** `UnreadRepliesTest.limitsUnsentRepliesOfAllConnections` is expected to fail.
