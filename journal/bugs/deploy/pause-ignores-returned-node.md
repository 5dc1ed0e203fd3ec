# Before cluster version 3, `function pause` failed although the missing node had returned

**Found** by a model's independent test of deploys. No release has it.

**How it showed.** A node restarted during a rolling upgrade, while `function pause` waited. The command failed 20 s after the cluster was healthy again.

**Cause.** Before version 3, the nodes of all replicas must [confirm a pause](restored-node-executes-paused-function.md). The command listed the missing nodes once,
and each poll tested that list.

**Fix.** Each poll compares the nodes' current and cached state versions with that of the setting. The command lists the missing nodes after the wait.

**Cost.** None.

**Test.** `ShardConfirmationTest.confirmsPauseOfNodeThatReturnsDuringWaitBeforeVersion3`.
