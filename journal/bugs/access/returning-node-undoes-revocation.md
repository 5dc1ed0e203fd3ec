# A returning node undid a revocation

**Found by** a model's independent test of tokens and admission.

## How it showed
After a restore from copies, an operator created one token and revoked another. Then a node returned with three token changes that the copies lacked. All nodes took its list, with the revoked token. Release 0.4.0 has it.

## Cause
A setting's version was a counter, and the higher one wins when a node returns. A lost history could have counted further than the current one.

## Fix
A setting's first change in an epoch of the cluster state skips to that epoch's first version, which is derived from the time (`Plan.getNextSettingVersion`). So the later change wins, also for cluster settings and paused functions.
Deployments keep their revisions, and the cluster version keeps its counter. No format changes, since a recovery could already skip versions.

## Cost
A node cannot know that a skipped version had no secret. So the first token change under each controller costs as much as a revocation.
Lists are not merged. A change after a restore replaces all lost changes, so the operator must repeat a revocation that the copies lack.

## Tests
`DirectoryRecoveryTest.keepsSettingThatWasChangedAfterRestoreWhenLostChangesReturn`
