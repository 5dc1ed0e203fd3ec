package io.hotshard.cluster.archive;

import io.hotshard.cluster.directory.ClusterState;

/**
 * The directory's leader gave state between requestedNs and fetchedNs, after a shard had reached timeMs. Another node's state
 * proves nothing.
 */
record DatedState(ClusterState state, long timeMs, long requestedNs, long fetchedNs) {}
