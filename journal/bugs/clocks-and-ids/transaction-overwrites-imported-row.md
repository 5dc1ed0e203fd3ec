# A transaction overwrote an imported row

**Found by** a model's review of the manual, which stated it as a limit.

## How it showed
After an import of rows whose keys were transaction IDs of another cluster, each of 20 later transactions replaced one of them.

## Cause
A shard skips to its clock's counter only at the start of a term. Another cluster whose leader was elected later has higher IDs, which this one then reaches.

## Fix
Each import call skips the shard's IDs to the clock's counter. All clusters share the origin, so that passes every ID that a cluster with correct clocks has issued in this epoch, whether the file has it in a key, a field or a string.
The command first sends a call without rows to every shard, because an ID of any shard can become the key of a lendable row. An ID of a later epoch is never reached, since that epoch starts at the clock's counter of its own start.

**A source whose clocks were ahead stays open.** The target can later reach its IDs. I tried twice to continue above the file's integer keys that are at most 366 days ahead, and independent tests showed both attempts to be worse than nothing:

| Attempt | Result |
|---|---|
| Raise the shard that stores the row | Each shard continued directly above its own greatest key, among the keys of the others. |
| Raise all shards, with a margin of a day | An import cannot tell an ID from another number. Two clusters that had imported the same 15-digit keys continued at the same ID, and 460,000 rows were overwritten. |

An import now never moves the IDs beyond the clock. A fix needs to know which columns are IDs, or the source's last ID, and a file has neither.

A new epoch for each import, as for a restore, was rejected: there are 894, and each one lowers the factor by which an application can multiply an ID.

## Cost
An import needs every shard at its start, and one more commit on each. No format changes.

## Tests
`ExactImportTest`
