# A log without its checkpoint was deleted with the only copy of a commit

**Found by** a review of the code, by a model, and reproduced in the replication tests. It was not run on real processes.

## How it showed
`recover --accept-data-loss` resumed a shard without its newest replica. That replica returned with a damaged or discarded checkpoint.
If it had been replaced, it permitted its own deletion. Otherwise the leader's first frame reset its log. Nothing reported the
lost commits, as it does for [an intact replica](../recovery/lost-commits-overwritten.md).

## Cause
A log that starts after the checkpoint cannot be applied, so the replica's commit index was 0, and its configuration did not name it.

## Fix
Such a replica stores its log's commit index as the commit point of its hard state, which every header carries. It refuses a peer
whose point or entries contradict that, and asks its successors before a deletion even if it knows no configuration.

The point's timeline comes from the log's last committed configuration. That is usually compacted, so a replica now also updates its
hard state when a timeline starts. Without that update, a replica that stayed verified while the others restarted would raise a false alarm.

A header names only the latest timeline, so after a second recovery the first version still reset the log. If the timelines differ, the replica
now keeps its log until the leader has acted on its response, which a leader with another history refuses.

## Cost
One more write of the hard state for such a timeline. After a `recover` that gave up commits which only such a log holds, the
operator must empty that directory, as for an intact replica.

## Limits
- A replica that was never verified on its directory, and whose log has no configuration, claims nothing.

## Tests
`LogWithoutCheckpointTest`.
