# A node that returned after its repair stopped creating replicas

**Found by** independent testing of the core, by a model.

**Symptom.** The agent's background thread used a whole core until the node was restarted. New replicas stayed "being created",
so `remove-node` never ended. No data was lost.

**Cause.** `RemovalChecker` reads the log of a replica that has not opened in time. If that replica then truncated its last segment,
`SegmentScanner.hasGroupAfter` kept scanning toward the file's former size, and never advanced.

**Fix.** The scan fails at an early end of the file, as every other read does. `RemovalChecker` repeats a failed read.

**Test.** `SegmentScannerTest`.
