# The documented start of a scan failed if an integer key followed an object key

**Found by** a model's independent test of rows. `scan(table, id, null, Long.MIN_VALUE, 10)` gave `FUNCTION_FAILED`.

**Cause.** A null first key started at the first row only if the second was null too.

**Fix.** `Long.MIN_VALUE` counts as that too. The engine and the test kit share this code.

**Test.** `ObjectKeyTest.pagesThroughStringKeysInTheOrderOfAnExport`.
