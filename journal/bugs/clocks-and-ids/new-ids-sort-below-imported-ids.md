# New transaction IDs sort below those imported from a restored cluster

**Found by** a model's review of the [fix for overwritten rows](transaction-overwrites-imported-row.md).

## How it showed
After an import from a restored or recovered cluster, a scan that continued after the last imported ID missed all new rows.

## Cause
The source's IDs have a later [epoch](../../design/id-epochs.md), and an import advanced only the counter.

## The attempt, which was undone
Commit 2b69e523 has the code. After the last row, the command raises every shard to the source's epoch with the system function `hotshardRaiseIdEpoch`. The counter starts at the clock's, as in any new epoch, and never at a key.
The epoch is reached, not exceeded, so repeated imports consume no more epochs. Only a shard whose clock is behind the greatest imported ID takes the next one. The first version lacked that, and continued below such an ID. No stored format changes.

`--id-epoch` states the epoch. Without it, `IdEpochDetector` infers it from each `long` key column of the whole file. It reads a negated key, or `Long.MAX_VALUE` minus one, as that ID, and ignores keys below 2^53.

| Condition | What it excludes |
|---|---|
| No counter is over a day ahead of the clock | Random keys, of which about 97% fail it in 2027, and generators whose keys span weeks |
| The greatest counter is at most 180 days old | `tenant << 56` plus a sequence number, and 99.3% of the columns whose keys are close together |
| No epoch exceeds 128 | Timestamps in nanoseconds. A false positive leaves 47 restores. |
| The keys are not 256, 512, 1,000, 1,024, 2,048 or 4,096 times a recent ID, plus less than half that factor | An application whose own products would overflow in the inferred epoch |

The last condition first ignored the remainders, and so rejected real IDs of epoch 48. It still can for a file with few IDs.

These options were rejected by reasoning, and not built:

| Option | Problem |
|---|---|
| Infer in each import call | A call can have one row, so a large file of random or time-based keys would pass somewhere. |
| Look for a greater key when a transaction puts its ID | It scans in each such put, cannot see another shard's rows, and decides from one partition. |
| A line with the epoch in the export | It breaks readers of the file, and CSV and earlier exports lack it. |

## Why it was undone
The attempt passed its script, but a model's independent test showed three new bugs on real processes:

| Trigger | Result |
|---|---|
| An import of one hour of Snowflake IDs, of which about 4 in 600 hours pass the conditions | A new cluster went to epoch 103, irreversibly. Every call that multiplied its ID by 100 then failed. |
| A restore of a backup from before an import that had raised the epoch to 32 | IDs fell to epoch 16, although the manual promises that they increase. |
| An isolation during the import | That partition kept epoch 0, and the import reported success. |

The first needs only plain use, whereas the bug needs a disaster, an export and an import. No inference can be exact, since a restored cluster and another generator can write the same file.
The option alone would have kept the other two bugs.

## Tests
`ImportedIdTest.continuesAboveIdsOfRestoredSource` and `reproductions/found/follow-up/new-ids-sort-below-restored-source` are expected to fail. `reproductions/found/epochs/snowflake-import-overflows-multiplied-ids` guards against the first bug of the attempt. Commit ddc27ce6 has scripts for the other two, which need its code.
