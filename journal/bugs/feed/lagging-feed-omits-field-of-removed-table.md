# A lagging feed omitted a field of a table that was later removed

**Found by** a model's independent test of the feed's consumers. Release 0.4.0 has it too.

**How it showed.** A JSON stream lagged across a deploy that appended a field, and another that removed the table. Its `PUT` then lacked the field, without an error.

**Cause.** `JsonChangeFeed` switches to the newest version, and described only that version's tables again. The removed one kept its layout from the stream's start.

**Fix.** The feed keeps the latest declaration of each table, and describes all of them with each new version's history, which has the appended fields.

**Tests.** `ChangeFeedTest.writesTheAppendedFieldOfATableThatWasRemovedWhileTheFeedLagged`, and `reproductions/found/consumers/lagging-feed-omits-field-of-removed-table`.
