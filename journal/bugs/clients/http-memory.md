# HTTP batches held memory without a limit

**Found by** a code review and stress testing, both by a model.

**Symptom.** 2,000 batches of 910 KB filled the heap while their calls waited. 600 connections that did not read their
batches' responses grew a node from 650 to 3,721 MiB.

**Cause.** `BodyLimiter` released its permit at a response's head, which a batch sends before its calls end, and also when
the connection closed. Nothing counted unsent responses.

**Fix.** The permit lasts until the response's end. `HttpMemory` charges each body to the node's `HeapBudget` until its calls
end, even after its connection has closed, and each response until the socket accepts it. A full pool refuses new calls. Results
of admitted calls can still arrive all at once, so before the pool is full, one above 1 KiB is replaced by `OVERLOADED` with
`UNKNOWN`. That starts earlier for a connection that already has unsent bytes.

**Cost.** A few synchronized counter updates for each request. Under that pressure, a caller must retry to get a large result.

**Rejected.** One `HeapAccount` for each connection always permits one more result, and a node has 10,000 connections.

**Tests.** `HttpAdmissionTest`.
