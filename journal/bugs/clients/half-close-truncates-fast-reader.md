# A fast reader lost the end of a large response after a half-close

**Found by** CI, in which `HalfCloseLargeResponseTest` failed once after it had passed in every local run.

**Symptom.** A client that had closed its sending side got 884,876 bytes of a response of 1 MiB.

**Cause.** [The first fix](http-edge-cases.md) registers a half-closed socket again before each flush, because Netty deletes a socket
that awaits no event from its epoll set, and then cannot add it again. It missed a second way to await no event: after 16 writes in a
row that the socket accepted, Netty stops awaiting writability, and continues in a task of its own that bypasses the pipeline. The next
full socket buffer then closed the connection. That takes a reader that keeps pace for 16 writes, which is why it was rare.

**Fix.** HTTP connections have no limit on writes in a row, so Netty stops awaiting the socket only once all flushed bytes are written.
Setting that at the half-close would be too late for a task that is already queued.

**Cost.** A loop writes one response for as long as the socket accepts bytes, before it serves its other connections.

**Test.** `HalfCloseLargeResponseTest` with a `writeSpinCount` of 1 failed at once without the fix.
