# An owner's failure within a large commit stopped all shards' changes

**Found by** a model's independent test of the change feed. An owner crashed while `hotshard changes` printed a withheld commit of 60 MB. The command kept running, but
printed no change of the healthy shards.

**Cause.** No cursor can follow a part of a commit, so the other shards waited for its end, without a timeout.

**Fix.** After 5 s of failures, `ChangeConsumer` restarts from its last cursor. A Java feed discards the parts and continues with the other shards. The command and
HTTP have already written those parts, so they end with `UNAVAILABLE`, and a feed from the last cursor continues. TypeScript and Kafka do that by themselves.

**Cost.** The commit is read again. The command exits in this case, since a cursor after its partial output would split a transaction.

**Test.** `FeedLoanScenarioTest.continuesWithOtherShardsIfTheOwnerFailsWithinACommit`.
