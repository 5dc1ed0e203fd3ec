# One authority on the running application

## Problem

An application could arrive in three ways: bundled with the release, as a node's `application.jar`, or by `deploy`. Only the
third went through the directory. For the others, nodes exchanged version histories over HTTP, and a node without one took a
majority vote that ended after 10 attempts. That was a second consensus protocol, which the simulator did not run.
`IncompatibleFirstStartTest` showed two incompatible jars executing, and `UnuploadedJarTest` a node that refused all writes.

## Design

The directory's `Deployment` names the application in all three cases. `cluster/deployment` has the logic, without I/O.

- `init` puts the jar's digest and its schema in `node.json`. From these every node derives revision 0, which a first start runs at
  once. The directory's voters store it as revision 1. ⚠ An emptied or added node waits for a stored revision.
- ⚠ A node whose configured application has changed checks it against the deployment's history, and ⚠ stages it by
  compare-and-set. ⚠ It runs nothing until that deploy has ended, so a restart with a fixed jar never executes the old code.
- ⚠ A jar that the cluster has run before is a rollback only on a node whose previous jar is the newest. Otherwise a node that
  was down during two replacements, or one that was emptied, would roll the cluster back.
- ⚠ After the first `deploy`, configured jars are ignored, as before. A configuration that lags behind deploys would undo them.
- The controller advances the phases, ⚠ each once all live nodes have applied it. A node that stages a jar can crash, so
  someone else must finish. The `deploy` command now only stages and watches.
- ⚠ A node runs without the staged release, and a node that runs nothing needs only the staged one. So a lost upload stops
  nothing, and a deploy repairs a cluster whose running jar is lost or no longer loads.
- The bundled application is a release without a jar, identified by its schema. It runs from the class path without guards, as before.
  A release with another schema proposes it like a replaced jar.
- `restore` is the only unchecked change. It refuses to redefine a function while a node is down, whose front end would encode
  that function's calls by the replaced schema until it learned of the restore.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How does a new cluster start? | From `node.json` | A commit first: every start would wait for all voters of the directory, and one wrong jar could win. A setting in the initial cluster state: each node would need equal bytes for ever, and old clusters have none. |
| Every node's jar is replaced before the first start | The schema in `node.json` | Only the digest: no node could check the replacement. A second copy of the jar: up to 16 MiB for each node. |
| Ticketing as a jar | No | Its digest would need an exemption from the guards, and every build would be a deploy. Not measured. |
| Does a starting node ask peers? | Once, for their copies of the stored deployment | Only the directory: a node that missed a deploy would warm up the replaced version, and could exit for a jar that is now ignored. |

## Released clusters

No node of an upgraded cluster runs anything until the directory has stored a converted deployment. Its voters each propose one
(`DeploymentConverter`), from the files of all nodes that answer. These must be a majority of the voters, or all nodes if none has a history.

The first idea, the most recently used jar, is wrong: every node dated its own jar whenever it received an announcement, so the replaced
jar is often the newest. The converter takes the jar that conflicts with no stored schema, is still configured, lacks nothing that
another node offers, and is on the most nodes, in that order. An unfinished replacement that changed only code is thus decided by the majority.

## Added nodes without an application

In 2 of 12 runs of b781a51f, the fourth or fifth replacement node had no application after 90 s. **This was not reproduced**: 80 replacements
in three concurrent clusters on four cores, 71 of them after all initial nodes had gone, were each healthy within 9 s.

From the fourth on, a node knows no live peer at its start. It then depended on one background thread, which sent three rounds of HTTP requests with a
timeout of 1 s, and waited for their virtual threads without a limit. A guess was a deadlock of two pinned carrier threads during class loading;
272 fresh JVMs that made those requests showed none.

The dependency is gone whatever stalled it. The deployment arrives with the cluster state, and without a deploy the configuration supplies all its bytes.
`ApplicationDistributionTest.givesApplicationOfInitWithoutHttpRequestToPeer` makes every such request fail, and fails on b781a51f. The remaining requests use platform threads.

## Simulation

The `-deploys` variants run `DeploymentAgent` and `DeploymentPolicy` under all faults of the `-control` variants. `DeploymentChecker` sees each version that any
process activates, which includes all that execute. Loading jars, the HTTP transfers and `DeploymentConverter` are not simulated.

One of the first 1,100 seeds failed. A shard needed `recover`, and the simulated operator looked only once, while nodes with replaced jars
had not yet stood for election. It passed with a second look, and the operator now looks every second. All 9 planted defects are detected.

A trial with real processes found that a node, killed during its jar's deploy and restarted with the previous jar, saw no change and
followed the unwanted version. It now records the new jar as soon as that is staged.

## Corrections after independent testing

**An outdated jar looked new.** b3c411d recorded no configured jar, so the converted history lacks those that were replaced under it. `add-node` copies
the first jar from `node-template/`, and the new node deployed it to the whole cluster. ⚠ In a cluster of an earlier release, a node
that does not know its previous jar now proposes nothing. New clusters keep the old rule, so that replacing their machines can still bring a new jar.

**A majority did not know all versions of b3c411d.** That release announced nothing, so one node can hold the only copy of a deployed jar. If the cluster
resumed without that node, retries of that jar's writes executed again in another home, also after the node had returned. The test of this case
had been deleted with the gossip. The conversion now waits for all active nodes unless one reports a history. Adding a late node's versions afterwards would leave the time before its start unprotected.

**A lost deploy replaced a later one.** After `recover`, the directory takes the highest revision from the nodes' caches. A node that returned with two lost
deploys thus replaced a later, incompatible one. ⚠ Deploys are now refused, like `isolate`, until all caches are read. That alone failed: a node that was removed
and then returned still won, and left the cluster without an application, since nobody fetches a jar from a removed node. ⚠ So the end of the recovery raises the
revision to the directory's version. Ignoring the records of removed nodes would not cover the copies that a starting node asks its initial peers for.
Raising the revision without the refusal would let a later jar run on a surviving shard that the lost one has written.

**A superseded jar looked new.** A release continued the history of the running one, which lacks a jar that was only staged. Once emptied, that jar's node
deployed it over its successor. ⚠ `Deployment.stagedIds` now keeps such IDs until the next release's history has them. Reading the staged release's history
was rejected: a lost upload would then block the release that repairs it. Letting no emptied node propose would stop new machines from bringing a new jar.

**`remove-node` ended a recovery too early.** The leaving nodes returned with a shard that had run a lost version 1, and it then ran an incompatible version 1.
⚠ A recovery now waits for leaving nodes too. Only a removed node is sure to have no replica.

**A restored directory accepted a jar that conflicts with a lost one.** It has no witnesses, so it takes a restore of all its voters for a power loss.
⚠ Each node now stores the schemas that it has run, and neither stages nor runs a release that conflicts with one that the release's history lacks.
`restore` resets that record through `ApplicationHistory.firstVersion`. On real processes the check alone changed nothing: both deploys had the same revision,
so the returning nodes never received the later one, and kept running the lost jar. A node now announces a setting whose value has changed, too.

The command still accepted the jar, and the record was the node's and not the shard's. A [record in each shard's log](schema-lineage.md) has replaced this check.

**The only node with a lost deploy stopped after its adoption.** `deploy` failed, because no node had the running release's history. It now rebuilds one from the
nodes' records. That is complete if all nodes answer, or if adding the new jar's schema gives the digest of the missing history. A node that lacks the running release
now acknowledges the staged one, so it no longer blocks the repair. Adopting the lost deploy as staged was rejected: its revisions could hide a later lost deploy of another node.

## Later work

A rollback needs one more `Release` in the record; `listBlobs` then keeps its jar. Paused functions can be a field that changes like
`legacyVersions`. A node cannot load the bundled application of a release with another schema, so a rolling upgrade must delay that proposal until it is finalized.

## Changed tests

| Test | Change |
|---|---|
| `IncompatibleFirstStartTest` | Only the mark is removed |
| `UnuploadedJarTest` | Its mock served the deleted history. A real node now crashes, and is declared destroyed since it is a witness. A new case stages a jar that no node has. |
| `ReplacedJarUploadTest` | Deleted with announcements; that new case is stricter |
| `RetainedVersionsTest` | `DeploymentConverterTest` has the cases of released data; the others tested deleted code |
| `ReplacedJarRetryTest` | Nodes no longer run different configured jars. It retries through every node across a replacement and a missed rollback. |
| `PeerDeploymentTest` | Its mocks serve only the deployment |
| `ApplicationChangeTest` | A replacement applies to all nodes. It waits for revision 1, before which a refusal comes after the start. It no longer expects a message that names version 0. |
| `ApplicationDistributionTest` | An emptied node stores the running jar instead of the replaced one. Lost histories became lost directories. |
| `DeployRemnantTest` | An interrupted deploy completes; one that cannot is reported. Replaced jars and documents are deleted. |
| `ConnectionTest` | It expects the directory's version after revision 1, instead of version 1 |
| `TableResolverTest` | `export` needs no `--application` for a configured jar |
| `DeploymentScenarioTest` | The expected failure demanded an application without a command after the loss of a jar's only node. Two cases now repair that with `deploy`. |
