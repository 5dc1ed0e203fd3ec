# The abandonment of a spare shard lost an acknowledged charge

**Found by** a model's independent test of the [fix of loans to abandoned shards](row-lent-to-abandoned-shard.md). In release 0.4.0, the row stayed unavailable instead.

## How it showed
An owner whose disks hung had applied a return without committing it. The borrower's isolation was undone, and `remove-node` abandoned it. After the owner's restart, the wallet lacked the charge.

## Cause
A leader reported its borrowers from its uncommitted state, and the controller took that as proof that the spare shard held nothing. The next leader had the loan again, and ended it without the change.

## Fix
A borrower stays in the report until the batch that ended its last loan has committed. That costs one store in a small map for each ended loan.

## Test
`SpareShardRemovalTest.keepsSpareShardUntilItsLastReturnHasCommitted`
