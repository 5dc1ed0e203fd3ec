# An import of changed rows exceeded the allocation limit

**Found by** a model's independent test of [an earlier fix](import-after-rollback.md), whose regression it was.

**How it showed.** `skip` and `replace` failed on 40,000 rows, each with a list of 40 records that have a `@Since` field.

**Cause.** The comparison of each differing row built a dozen trees of its columns, and a call's bound counted only the stored bytes.

**Fix.** The usual comparison builds five. A call defers its remaining rows once it has compared 64 KiB of differing values with nested columns.

**Cost.** Such an import needs more calls.

**Test.** `ImportAfterRollbackTest.defersRowsOnceManyWithNestedColumnsHaveDiffered`.

**A second route**, found by a model's independent test of this fix: rows that precede their nested `@Since` fields have no bytes for them, but get a node for each field of each element.
The bound now multiplies the compared bytes by the number of nested columns, so such an import takes that many times more calls.
The test is `ImportAfterDeployTest.defersRowsByTheNumberOfColumnsThatTheyLack`.
