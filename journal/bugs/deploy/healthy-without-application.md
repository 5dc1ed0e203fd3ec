# A node without the application counted as healthy

**Found by** independent testing of operations and of the clients, by models.

**Symptom.** A node at version -1 answered every call with 503 and could not lead. It was ready, the verdict was `HEALTHY`,
and the only node that could lead was `safe` to restart.

**Cause.** The probes and the assessment looked only at replication.

**Fix.** Such a node is unready with `NO_APPLICATION`, makes the verdict `DEGRADED`, and is no part of the quorum that must
remain during a restart. One possible leader in that quorum is not enough, because another member can have the longer log.

**Cost.** An added or emptied node makes the verdict `DEGRADED` until it has fetched the application.

**Tests.** `ReadinessTest` and `ClusterAssessmentTest.doesNotCountNodeWithoutApplication`.
