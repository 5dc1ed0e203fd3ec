# A shard's record of the schemas that have written it

## Problem

After all voters of the directory were restored from copies, `deploy` accepted a jar that conflicted with a lost one. The
[first guard](application-authority.md) was a file on each node that had run the lost jar. It missed replicas that had only received
that jar's effects, and a returning node ran the lost jar until it had the directory's state. The version in a shard's log did not help,
because the restored directory issues the same version again.

## Design

A **lineage** is a list of 64-bit schema digests, with the versions of the last restore and the last deploy. A release's lineage names its history.

- ⚠ A leader logs its catalog's lineage, and executes only if that includes the shard's. New replicas get the row with all others. Data of an
  earlier release has no row, and gets one from its first leader. The record can only refuse: the directory still chooses the application.
- ⚠ A link sends a changed lineage before its next message, and again after a rebuild. So a lender and a move's destination log a schema before any
  of its rows. A recovering shard takes it from the claim report. If neither lineage includes the other, the stream blocks until a deploy joins them.
- A lender can thus be ahead of its own catalog during an ordinary deploy. ⚠ An older catalog that the shard's lineage includes keeps executing. Without that,
  each loan from a shard that had switched first would stop the lender. The version comparison keeps a later deploy of an old schema from using this rule.
- `deploy` and `backup` read the replicas' lineages from their status. `deploy` gets lost schemas from the nodes' files or from the candidate, checks the jar against them,
  and takes a version above the shards'. `backup` refuses, since its restore would run the directory's jar on the lost one's rows.
- ⚠ After a timeline that needed all voters, the controller refuses a new schema from a command until it has read all nodes' caches, which return the lost deploy. So the
  lineages rarely diverge at all. The directory stores that timeline's ID afterwards, so that a later failover with a dead node refuses nothing.
- An engine now takes any other release that the directory names, also with an equal or lower version. It used to keep the lost jar until a restart.

A call pays nothing. A poll reads one more flag, and a link message compares two references. No frame grows until a deploy changes the schema. This was not timed.

## Options (reasoned; only the chosen ones were built)

| Question | Chosen | Rejected |
|---|---|---|
| What does the shard log? | Digests | Whole schemas would make `deploy` independent of the nodes' files, but each link and claim report would carry them |
| How do links compare? | One message after each change | A field in each header costs every frame. A message at each link's creation makes idle shards depend on each other's logs. |
| Which deploys wait after a full restart? | A command's new schema | All of them: a power loss with one dead node would block a bug fix, and an upgrade that changes the bundled schema would stop all nodes |

## Limits

A replaced `application.jar` does not wait, and nodes that the restored directory does not know cannot be awaited. In both cases a conflicting jar
can run on the shards that have no rows of the lost one. The others then stop until a jar fits both schemas.

A returning node's HTTP front end encodes arguments by the lost schema until it has the directory's state, as a Java client that was compiled against that jar does.

The later checks of a replaced jar, and the wait of `deploy` for all shards, close neither: both reproduce in `DeploymentScenarioTest`, whose nodes
have no front end, so that the second test checks the version that a returning node starts with. Two fixes were built in the simulator, and undone.

| Attempt | It fixed | It broke |
|---|---|---|
| A replaced jar with a new schema waits for all caches, as a command does | `runsNoReplacedJarThatConflictsWithLostDeploy` | `runsReplacedJarAfterRestartOfAllNodesButOne`: with one node dead, a node with the new jar still ran nothing after 60 s |
| A restarted node runs its stored deployment only after a round trip to the controller | `runsNoLostJarOnNodeThatReturnsAfterConflictingDeploy` | `runsStoredDeploymentAfterRestartWhileDirectoryIsDown`: that node still ran nothing after 60 s |

Each trades a fault outside the model for an outage within it. The running nodes cannot distinguish the first row's two runs, nor know of a node that
their copies do not list. Delaying only the front end would reduce the second outage to that node's HTTP calls. That was not built, nor was a schema digest in each call.

The digest is that of the schema's JSON without default values, so a new component of `Schema` must default to zero, null or empty (`SchemaLineageTest.keepsDigestOfSchema`).

## Changed tests

| Test | Change |
|---|---|
| `DirectoryRecoveryTest` | The mark is removed. Its releases continue the initial history, as real ones do, instead of an empty one. |
| `DeploymentScenarioTest.runsNoJarThatConflictsWithLostDeploy` | It expected the conflicting jar on all nodes but one. Now no node runs it, and the lost jar returns. |
