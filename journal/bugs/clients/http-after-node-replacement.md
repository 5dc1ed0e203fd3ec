# A node that was added after the initial nodes had gone failed every HTTP call

**Found by** independent testing of the clients and of operations, by models.

**Symptom.** The node was ready and led shards, but answered each call after 10 s with `UNAVAILABLE`, naming only removed nodes.

**Cause.** Its forwarding clients got the directory of `init` from the node itself, which had yet to hear from the cluster.
They then asked only that directory's nodes for a newer one.

**Fix.** That of [all Java clients](clients-miss-new-nodes.md): the node pushes the newer directory, and a seed that
the directory does not know yet is asked too. Feeding the forwarding clients from the node's agent would have been a second mechanism.

The console, the probes and the exchange of quarantines were suspected too, but already followed the cluster state.

**Cost.** None beyond that fix.

**Tests.** `NodeReplacementTest`, and `DirectoryRefresherTest.asksSeedThatIsNewerThanDirectory`.
