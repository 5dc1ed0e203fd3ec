# A scan returned, or failed on, a lent row whose deletion was acknowledged

**Found by** a model's independent test of the core.

## How it showed
A deploy made a lendable row's constructor normalize its key, or check it. A borrower deleted an older row and replied. While the return was delayed, a scan on the owner returned that row, or failed with `FUNCTION_FAILED`.

## Cause
A scan decodes the stored values first, and then checks its range for lent rows. It took the end of that range from the last decoded row, whose constructor can change the key. And an exception, also the one for too many rows, skipped the check.

## Fix
`TableScan` records the last stored key that it has visited, and the range is checked however the scan ends. That costs two stores for each row.

## Test
`LentRowScanTest`
