# One `exportPartitions` ended two of three nodes

**Found by** independent testing of the clients, by a model.

**Symptom.** Exporting the orders of 1,000 events caused repeated elections, and then `OutOfMemoryError` on two nodes.

**Cause.** The client kept 8,192 pages in flight, and a leader executed each request on arrival: outside its time slice,
and without testing the batch or the connection. All pages accumulated on the heap.

**Fix.** A leader queues the requests (`ExportQueue`), and serves the connections round-robin in every other round of its
slice. A page is charged from its execution until the socket has taken it: to a window of 1 MiB for its connection, and to
the node's `HeapBudget`. A page that waited for a lent row passes the same test. A request gets `OVERLOADED` if the queue
is full, or after 2 s in it. The client has at most 256 pages in flight, and about 4 MiB of large ones.

**Cost.** An export of many small partitions gets 256 of them for each round trip, and no longer 8,192. Connections with
the admin token that request pages and read none can fill the node's pool; that pauses other exports, but no calls.

**Rejected.** `isWritable` alone is no bound: frames that wait for the socket's loop do not affect it, and it limits each
connection but not their sum.

**Tests.** `ExportFlowControlTest`, `HotshardClientTest.exportsPartitionsWithBoundedReadAhead`.
