# A table that a rollback had removed stopped its cursors

**Found by** a model's independent test, from the code. The test below reproduced it.

**Cause.** Nodes looked tables up only in the running application. A JSON consumer that named the table got `INVALID_ARGUMENT`, and omitting it dropped the table from the cursor for good. With a token that is limited to tables, a cursor with that table's loans got `UNAVAILABLE` forever.

**Fix.** Tokens and cursors use the tables of all deployed versions. The history does not say whether a key is an `@OpaqueId`, so a stream that meets an unread change of the table ends with an error that names it. Its cursor continues after the next deploy of the table. The TypeScript client and the connector report that error, although pages have preceded it.

**Cost.** None.

**Test.** `ChangeFeedTest.continuesACursorWithATableThatARollbackHasRemoved` and `AccessTest.checksATableThatARollbackHasRemovedByItsEarlierDeclaration`.
