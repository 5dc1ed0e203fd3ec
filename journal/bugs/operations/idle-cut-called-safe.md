# `status` called a restart safe while an idle connection was cut

**Found by** the model that fixed [the cut between followers](../network/cut-between-followers.md), which left it open.

**Symptom.** After packets between two followers began to be dropped, `status` called their leader's restart safe for up to 24 s.

**Cause.** Followers exchange nothing, so only the keep-alive probe after 19 s tested their connection.

**Fix.** Each request for a node's status probes its connections to the other replicas of its shards, and a node answers a probe at once. A connection
whose probe is 2.5 s old no longer counts. `status` and `prepare-stop` wait for these probes. The console does not, so it shows a cut about 3 s later.
More frequent keep-alive probes were rejected: they would cost every idle link, and only shorten the window.

**Cost.** Two small frames for each such connection and status request. `status` takes 2.5 s while a connection is cut, and up to 2 s beside a node of
release 0.4.0, which delays its answer. A node of that release reports its connections without a probe.

**Test.** `UnresponsivePeerTest.omitsUnresponsiveConnectionFromProbedStatus`.
