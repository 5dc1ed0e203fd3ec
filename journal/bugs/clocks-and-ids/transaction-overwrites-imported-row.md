# A transaction overwrote an imported row

**Found by** a model's review of the manual, which stated it as a limit.

## How it showed
After an import of rows whose keys were transaction IDs of another cluster, each of 20 later transactions replaced one of them.

## Cause
A shard skips to its clock's counter only at the start of a term. Another cluster whose leader was elected later has higher IDs, which this one then reaches.

## Fix
Each import call skips the shard's IDs to the clock's counter. All clusters share the origin, so that passes every ID that a cluster with correct clocks has issued in this epoch, whether the file has it in a key, a field or a string.
The command first sends a call without rows to every shard, because an ID of any shard can become the key of a lendable row. An ID of a later epoch is never reached, since that epoch starts at the clock's counter of its own start.

For a source whose clocks were ahead, all shards also continue above the file's integer keys that are at most 366 days ahead in their epoch, before those rows are sent (`IdAdvancer`). Larger keys are other numbers, such as hashes, and would use up the IDs.
My first version raised only the shard that stored the row. An independent test showed that this was worse than nothing: each shard continued directly above its own greatest key, among the keys of the others.

A new epoch for each import, as for a restore, was rejected: there are 894, and each one lowers the factor by which an application can multiply an ID.

## Cost
An import needs every shard at its start, and one more commit on each. A key that is ahead costs another. The call and its result gain a trailing field, which the command uses only with leaders that have returned it.

## Tests
`ExactImportTest`
