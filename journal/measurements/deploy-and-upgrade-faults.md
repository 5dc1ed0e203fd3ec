# Independent fault tests of deploys and upgrades

44 runs used server processes on four busy cores, with the real programs of b3c411d, a1e7bf5d and b781a51f. Each jar names itself in its results.
In 35 runs, HTTP clients sent 45,043 increments. A checker retried each one, and required its first result, balances of 1 to N without a gap, and an equal export.

## Defects

| Scenario | Result before the fix | Failed runs | Control |
|---|---|---|---|
| `add-node`, or a late node, after upgrading a b3c411d cluster whose jar had been replaced | The cluster returned to the old jar | 2 of 2 | An updated `node-template/` passed |
| A node returns with two lost deploys after `recover` and another deploy | The lost, incompatible jar ran | 2 of 2; one had a partial fix and a removed node | No later deploy passed |
| An upgrade from b3c411d resumes without the only node that has a deployed jar | Retries executed twice | 2 of 2 | 3 runs that resumed with the node passed |
| A multi-release jar replaces that of an upgraded cluster | Its base classes ran | 1 of 1 | A new cluster passed |

Each scenario passes with its fix. See [application-authority.md](../design/application-authority.md) and [jar-loading.md](../design/jar-loading.md).

## Passed

- Upgrades after `kill -9` under load: during a deploy, from each release; with an emptied or stopped voter; with a jar replaced at the upgrade and three more kills;
  and through all four releases in turn. Upgrades of restored clusters, and backups before and after an upgrade. b781a51f refuses upgraded data with code 78.
- Five pairs of concurrent deploys, with kills, replaced jars, `add-node` and a redeployed marker. Two incompatible replacements at once.
- A node that missed a deploy restarts while the directory is down, in a cluster of eight.
- A multi-release jar of 15 MiB with services, through a `restore` during `add-node`, and five node replacements.
- The fault routes need `faultInjection=1` and the admin token. A node's class path has no bench or testkit jar.

## Read in the code, and not run

- If all voters of the directory are restored from copies, no recovery begins, so a deploy is accepted although a stopped node has a lost one.
- `remove-node` ends the directory's recovery at once. If the leaving nodes return with a shard that ran the lost deploy, it needs deploys up to that version.
- A node that returns with a lost deploy during a recovery, and dies before a peer has its jar, leaves the cluster without an application.
- A configured jar that was superseded while staged is not in the history, so its node proposes it again once it is emptied.

All four were [run later](check-of-deploy-and-witness-fixes.md).
