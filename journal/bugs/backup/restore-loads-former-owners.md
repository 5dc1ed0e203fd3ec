# Two overlapping restores lost rows

**Found by** independent testing of the operator's tools, by a model.

**Symptom.** One `restore` was suspended before it loaded. The cluster got another shard, a second `restore` started, and the first resumed.
The command exited with 0 and the cluster was healthy, but up to half of the rows were missing. The backup was intact.

**Cause.** The first command read the shards' ranges once, and a range could move until its shard had a chunk. The second command moved them
toward the backup's layout, so the former owners got the rows.

**Fix.** Before it loads, a command has every shard log that its ranges no longer move (`PinRanges`), and uses the ranges of those replies.
All commands thus send the same chunks to the same shards.

**Cost.** One more request to each shard, and a new message type.

**Test.** `RestoreScenarioTest.losesNoRowIfAnotherRestoreMovesARangeBeforeAnyRequest`.
