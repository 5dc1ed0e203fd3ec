# `remove-node` with two arbiters stopped the directory for good

**Found by** a model's independent test of consensus, on release 0.4.0.

## How it showed
Two of the directory's five replicas were down, so two arbiters voted. After the removal of a running node, every directory replica failed after each opening with an
`IllegalArgumentException`. No restart or command helped, because the record was stored and cached.

## Cause
`RepairPolicy` shrank the directory to four replicas, and kept both demotions. `Members` requires that a majority of the data replicas votes. The directory's own check had a copy of the rules that lacked
this one, and the controller ran no check before it stored a version.

## Fix
- The directory shrinks only while the demoted replicas stay a minority, and by a demoted one first.
- `Plan.applyValidated` applies the readers' own checks to each command and policy: `validateRecords`, the constructor of `Members`, and the size limit of the result with which the next controller
  reads the directory. Nodes with very long names could exceed the last. An invalid command is refused, and an invalid policy's changes are logged and dropped.
- A node ignores a stored set that `Members` rejects, and `ProgressPolicy` starts that change again with fewer arbiters. A broken cluster thus recovers at its first start after the upgrade.

## Cost
Each step that changes the state encodes it once more, which was not timed. The removal waits until a demoted replica returns or is replaced. No format changes.

## Tests
`DirectoryValidityTest`, with random commands during outages. `InvalidDirectoryUpgradeTest` starts a cluster that 0.4.0 broke, which `scripts/write-invalid-directory-fixture` writes.
