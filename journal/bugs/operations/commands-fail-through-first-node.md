# One faulty entry of the cluster file failed commands and Java clients

**Found by** independent testing of operations and of the clients, by models.

**Symptom.** While the file's first node was cut off, `remove-node`, `add-node` and `isolate` failed, although the directory had a
leader. While it was paused, `deploy` took two minutes. If an entry led to another cluster, `call` and a third of new Java clients
failed with `UNAUTHENTICATED`.

**Cause.** Commands went to the nodes in the order of their IDs, and took any response as final. Each poll waited for the paused node
again. The Java client reported the first refusal if no node was ready yet.

**Fix.** A command goes to the directory's leader, which a survey finds. Polls for the cluster state skip a node for 30 s after
it has timed out. `call` continues after a 401, and once after `UNAVAILABLE`, with the same request ID. A Java client reports a
refusal once all seeds have failed, or later once most nodes refuse it, or after eight refusals.

**Cost.** One more survey per command. `call` needs 20 s instead of 10 s to report a shard's outage. A wrong token
is reported after one round trip per seed, or after 3 s if a seed is unresponsive.

**Tests.** `FirstNodeFaultTest`, and `RetryTest.ignoresRefusalByOneSeedOfAnotherCluster`.
