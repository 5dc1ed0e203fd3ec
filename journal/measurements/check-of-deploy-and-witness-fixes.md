# An independent check of the fixes to deploys and witnesses

This follows the open leads of [deploy-and-upgrade-faults.md](deploy-and-upgrade-faults.md) and [disaster-check.md](disaster-check.md), on unchanged server processes.

| Scenario | Result | Failed runs | Control, which passed | State |
|---|---|---|---|---|
| A jar is superseded while staged, and its node is emptied | The cluster ran that jar | 3 of 3 | The first deploy completes | Fixed |
| Nine added nodes displace the only intact witness, and the shard is restored | Old state, and `HEALTHY` | 2 of 2 | Four added nodes | Fixed |
| After the directory's recovery, `remove-node` names the stopped nodes of a shard that ran a lost deploy | An incompatible jar ran on that shard | 2 of 2 | No deploys | Fixed |
| An upgrade from b3c411d with a dead node | `status` and `recover` advised only the command that had just failed | 2 of 2 | None | Fixed |
| All voters of the directory are restored from before a deploy | An incompatible jar ran on a shard of the stopped nodes | 2 of 2 | No deploys | [Fixed later](../design/schema-lineage.md) |
| A node returns with a lost deploy and a blocked HTTP port, and is then emptied | No node had an application, and `deploy` failed | 2 of 2 | It returns with its data | Fixed |

Each fixed scenario passed one run with its fix. See [application-authority.md](../design/application-authority.md) and [former-witnesses.md](../design/former-witnesses.md).

The first test of former witnesses missed its planted defect. It restored the nodes' cluster state too, which still named the displaced witness.

## No find

- Nine nodes twice added a node, removed one, and restarted all, after SIGKILL and after SIGTERM. They needed no operator, and 3,639 results had no violation.
- By their code, `status --json` and the console have no transaction ID, and terms stay below 2^53. The undocumented `/v1/admin/status` has IDs and
  range hashes as JSON numbers, which its Java readers parse exactly.
