# A stream that was open during a restore delivered a table that its token forbids

**Found by** a model's independent test of the feed's consumers. Release 0.4.0 has it too.

**How it showed.** A stream was open on an empty cluster. `restore` then deployed a jar with the selected table's ID for another table, whose rows the stream delivered.

**Cause.** The token and the names are checked at a stream's start, which suffices for deploys, because none can rename a table. A restore discards the earlier schemas.

**Fix.** `JsonChangeFeed` ends with `HISTORY_LOST` if a version has another name for a selected ID. It gets that version before it writes any of its changes.

A second independent test found the opposite case: if the selected name gets another ID, no change arrives, so the stream sent only cursors. The check now covers both, and the HTTP route repeats it with each cursor.

**Open.** `hotshard changes` stays silent in that second case. A Java feed has no declarations of the cluster, so with an unlimited token it decodes the other table's rows as its own
(`reproductions/found/epochs/java-feed-across-restore-delivers-other-table`). No fix was attempted. Ending every feed that spans a restore would also stop the consumers whose tables keep their IDs, which work today. The manual tells operators to keep clients away from a cluster that is being restored.

**Tests.** `ChangeFeedTest.refusesATableWhoseNameOrIdARestoreHasChanged`, `reproductions/found/consumers/stream-across-restore-delivers-forbidden-table` and `reproductions/found/epochs/stream-across-restore-misses-renumbered-table`.
