# A node that had missed a deploy refused valid calls

**Found** by the authors' review of deploys, by a model, and listed as a limit.

**How it showed.** A node was cut off during a whole deploy. It answered `UNKNOWN_FUNCTION` for a new function, and would answer
`INVALID_ARGUMENT` for a new argument. Clients retry neither, although another node can have executed the request.

**Cause.** `deploy` does not wait for a silent node, and that node cannot tell that it has missed anything.

**Fix** (`ShardVersionProbe`). Before it refuses a name or arguments, a front end asks the shards of eight random partitions for their
version. If the first answer is higher than its own, or none comes in 5 s, the call gets `UNAVAILABLE`.

Independent testing of this fix paused a node between the last two steps of a deploy, so that its shards were current and its front end was not. A call that
the staged version accepts therefore gets `UNAVAILABLE` too (`FunctionRoutesTest.refusesNoFunctionOfTheStagedVersionForGood`).

**Cost.** A refusal takes a round trip and a commit. Refusals within 100 ms share one answer. Valid calls pay nothing. While
no shard serves, invalid calls get `UNAVAILABLE` too.

**Rejected.** Trusting a recent poll of the control tree: a parent that is cut off with its child keeps polling.

**Test.** `DeployRemnantTest.doesNotReportDeployedFunctionAsUnknown`.
