# Unread replies of many connections exceed a node's memory

**Found by** independent testing of [the limits on replies](reply-buffers-exhaust-heap.md), by a model. a1e7bf5d has it too.

**How it showed.** 100 Java clients each kept 200 reads of 1 MB pending, and their process was paused. The resident memory of a
leader without rows rose from 640 MB to over 2 GiB, in 3 of 3 runs. With replies of 1 KB it stayed at 676 MB.

**Cause.** `Connection` allows each connection 64 MiB of unsent bytes, and nothing bounds their sum. `isWritable` ignores the frames
that wait for the socket's loop, and a call that resumes after a loan does not test it.

HTTP had a limit for the node, but connections that did not read kept it for 60 s, and all others got `OVERLOADED` for results
above 1 KiB meanwhile.

**Fix.** `UnsentByteLimit` counts one port's bytes from their release until the socket accepts them, for both protocols.

- From half of the limit on, `InboundStream` replaces a large result with `OVERLOADED` and `UNKNOWN`. It does so at the release,
  which resumed calls, stored results and a relay's replies all pass. A connection without unsent bytes can use three quarters.
- Also from half on, a connection whose socket has accepted no byte for 2 s is closed.
- Small results can still reach the limit. Connections with unsent bytes then get no calls executed, and close above 512 KiB.

The leader's peak in the same case was then 1,244 MB. Four reading clients completed 4,116 reads in 9 s, against 1,459 before (one
run each, on a loaded machine).

**Cost.** A promise and a few counter updates for each frame. A call whose result is dropped has executed for nothing.

**Rejected.** Closing the connection with the most bytes, as first planned, selects a client that reads a burst rather than a hundred
paused ones. A test at execution misses the 64 MiB of replies in uncommitted batches.

**Tests.** `UnreadRepliesTest`, `UnsentByteLimitTest` and `HttpAdmissionTest.closesConnectionsThatDoNotReadUntilOthersGetLargeResults`.
