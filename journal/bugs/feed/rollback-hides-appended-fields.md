# After a rollback, the feed omitted the fields of earlier commits

**Found by** a model's independent test of rollbacks. A change that was read after `deploy --rollback` lacked a field that its row had.

**Cause.** The JSON writer took withdrawn enum constants from the history, but no withdrawn fields.

**Fix.** It decodes with the widest declaration of the history (`ValueSchema.describeStoredValue`). A withdrawn field is omitted if the row lacks it, except in a table
with nested `@Since` fields, where it has its default.

**Cost.** None.

**Test.** `ChangeFeedTest.writesTheFieldsThatARollbackHasWithdrawn`.
