# Nodes could make their first start with incompatible jars

**Found** by the authors' review of deploys, by a model, and listed as a limit.

**How it showed.** One node's `application.jar` was replaced before the first start, and the nodes started at once. Both jars executed
calls, with different types for one field, until the nodes compared their histories.

**Cause.** A first start trusted its own jar if no peer answered yet.

**Fix.** `init` records its application in `node.json`. A first start with another one waits for a peer's history and is checked against
it, or for a majority with the same replacement. A `node.json` of an earlier release has no such record, so with it only the bundled application starts
at once. A [second start](second-start-trusts-jar.md) is checked too.

**Cost.** Such a start takes a second or two longer, and polls all other nodes.

**What remains.** A majority with a replaced jar that cannot reach the other nodes for 10 s starts without them, and those stop when they
meet it. Both jars execute calls only if each side has all replicas of some shard, since a new shard waits for all of them. With three replicas,
that takes seven nodes, unless only their HTTP ports are unreachable. No fix was attempted. A wait without a limit would be one, but a single dead node would then keep such a cluster from starting.

**Rejected.** Making every first start wait for a majority: each of 1,000 nodes would poll all others.

**Test.** `IncompatibleFirstStartTest`. Its `executesNoIncompatibleJarOfMajorityWhileAnotherNodeIsDown` is expected to fail.
