# A Kubernetes rollback stopped two of three nodes

**Found by** a model's independent test with Kubernetes' own controller. After `kubectl rollout undo` during an update, no write succeeded for 15 to 18 s.

**Cause.** With `podManagementPolicy: Parallel`, a rolling update waits only for pods with a higher index, and ignores the disruption budget. `OrderedReady` cannot start a cluster, because no node is ready alone.

**Fix.** The manifest has the update strategy `OnDelete`, and the manual evicts the pods, which the budget limits to one at a time.

**Cost.** An update takes one more command.

**Tests.** `container.test.ts` checks the manifest. `reproductions/known/conformance/kubernetes-rollback-stops-two-nodes-at-once` runs the evictions against the real API server.
