# `scan` ignored the CPU and allocation limits

**Found by** independent testing of functions, by a model.

**Symptom.** One read that scanned 60,000 rows with long lists filled its leader's heap, and blocked two nodes for minutes.
With 20,000 rows, the function was quarantined for all partitions.

**Cause.** The limits were checked only in the application's own loops. `TableScan` decodes up to 100,000 rows in the engine.

**Fix.** Each scanned row is a step of the execution (`FunctionMonitor.recordStep`). So the limits end the scan, and the
watchdog sees that the execution can be interrupted.

**Cost.** One read of a flag for each row. A scan that now fails early failed before too, at its end.

**Test.** `StoredFailureTest.checksLimitsAtEachScannedRow`.
