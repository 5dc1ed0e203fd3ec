# An emptied node of a restored cluster exited with code 78

**Found** by independent testing of the operator's tools, by a model, on 2f9bead0 and a1e7bf5d.

**How it showed.** A backup of a jar's data was restored into a cluster without `--application`. A node then started with an empty
disk while its peers were briefly paused. It reported that the bundled application is incompatible, and exited with code 78.

**Cause.** `ApplicationHost` fetched the deployment and the version history independently. If the first request failed, or only
another emptied node answered it, the node combined the current history with an old deployment. By that deployment the configured
application still ran, so the node checked it against the restored schema.

**Fix.** `ApplicationPeers.fetchPeerState` asks each peer for its history and then for its deployment, and counts only the peers that
report both. The node loads the newest deployment, and keeps it for its retries. A peer that is in its first activation reports the
deployment that belongs to its history.

**Cost.** One more request to each of at most 8 peers, at a start or after skipped revisions.

**Test.** `PeerDeploymentTest`. It does not cover the retry after a failed activation, or a peer in its first activation.
