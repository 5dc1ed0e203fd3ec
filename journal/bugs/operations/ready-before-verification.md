# A node was ready while its replicas were rejoining

**Symptom.** A rolling update that waited for `/health/ready` restarted a second node while the first had only unverified replicas.
Two or three of three shards then needed `recover`.

**Cause.** The probe required only that one replica knew its leader.

**Fix.** `RejoinMonitor` keeps a started node unready until every replica, the directory's too, is a verified voter.

| Option (reasoned) | Verdict |
|---|---|
| Unready whenever any replica is unverified | A repair, or the arbiters of a zone outage, would remove healthy nodes from the load balancer. So the result is kept once it is true. |
| Wait without a limit | After a power loss, one stopped shard would keep its nodes unready, which in a small cluster are all. So a replica without a leader counts for 30 s. |
| Ignore replicas without a leader | A restarted replica knows none at first, so the node would be ready as soon as its fastest replica is verified. |
| A second probe for rolling updates | Orchestrators have one readiness probe. |

The first fix kept a result that an emptied node had derived from the initial cluster state. That state gives a reserved or added node no replica,
so the node was ready at once, and stayed ready while its isolated shard caught up (3 of 3 restarts). Such a node now waits up to 30 s for a later state, and keeps no result without one.

A cold start needs all nodes to run at once, as before: a lone node cannot tell it from a partition during a rolling update.

**Tests.** `ReadinessTest`, `RejoinMonitorTest`. In the original scenario, with 30 MB behind a link of 16 Mbit/s, the node was ready only with four verified replicas, and the cluster stayed healthy.
