# A repair or a removal never ended

**Found by** independent testing of operations, by a model.

## How it showed
`remove-node` waited for ever for a node that was the dead or full learner of a change in progress. A repair selected a node
with 100 MiB of free space, and never another. Three such changes blocked all other repairs.

## Cause
`RepairPolicy` replaced a leaving node only in a stable shard, and counted dead leaving nodes toward an outage. `NodeSelector`
compared the free space with the shard's rows alone, although a replica leaves `minUsableDiskBytes` unused.

## Fix
A change in progress is redirected if an intended voter is leaving, or after `repairDelayMs` if one has no room for a
checkpoint. Nodes report their space beyond the reserve, and a node without that room is never selected.

Redirecting on the existing estimate of 2.5 times the rows was rejected: a learner falls below that while it copies, so
the change would move from node to node. Leaving the full node as a last resort was rejected too, because the balancer
of zones would move the replica back to it.

The first version made that same mistake at a factor of 1: between nodes with room for one to two copies, a learner was
dropped at 80% of its copy, for ever. Independent testing of the fix found it. A learner that still has some space is now
replaced only by a node with room for 2.5 copies, and the balancer uses only such nodes.

Such a repair no longer alternated, but it finished only after [a further fix](../storage/no-space-for-two-checkpoints.md).

A spare shard whose nodes have all stopped has [its own fix](../operations/spare-shard-blocks-removal.md).

## Tests
`PolicyTest`: `redirectsAChangeWhoseDestinationIsBeingRemoved`, `redirectsAChangeWhoseDestinationHasNoDiskSpace`,
`repairsOntoNoFullDiskHoweverSmallTheShard`, `keepsALearnerWhoseOwnCopyUsesItsSpaceIfNoNodeHasMore`.
