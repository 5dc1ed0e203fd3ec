# Accepted settings kept a node from starting

## Found by
Independent testing of storage and of the operator's commands, by models.

## How it showed
With `logSegmentBytes` at 700 MiB, a replica ran until its first restart, and then never opened again: `OutOfMemoryError`.
`init --replicas 9` succeeded, and no node of that cluster could start.

## Cause
Recovery read each segment file whole into the heap, prewritten zeros included. The configuration compared the replica count
only with the node count, while replication supports at most 7 voters.

## Fix
`SegmentScanner` reads through a buffer of 1 MiB, or of the largest record. Existing files of any size open. `ClusterConfig`
refuses more than 7 replicas, and names the limit.

## Cost
Recovery copies each record once more, because it must keep the verified bytes of the last group. That was not measured.

## Tests
`LargeSegmentTest` and `ReplicaCountTest`.
