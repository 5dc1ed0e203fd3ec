# A stream that was open during a restore delivered a table that its token forbids

**Found by** a model's independent test of the feed's consumers. Release 0.4.0 has it too.

**How it showed.** A stream was open on an empty cluster. `restore` then deployed a jar with the selected table's ID for another table, whose rows the stream delivered.

**Cause.** The token and the names are checked at a stream's start, which suffices for deploys, because none can rename a table. A restore discards the earlier schemas.

**Fix.** `JsonChangeFeed` ends with `HISTORY_LOST` if a version has another name for a selected ID. It gets that version before it writes any of its changes.

**Tests.** `ChangeFeedTest.refusesATableIdThatARestoreHasGivenToAnotherTable`, and `reproductions/found/consumers/stream-across-restore-delivers-forbidden-table`.
