package io.hotshard.server.admin;

/** The condition of a cluster, a shard or a node, in ascending order of severity. */
public enum Health {
    HEALTHY,
    /** All replicas are up to date, but some calls are refused or keep failing. */
    WARNING,
    /** Serving, but with a replica that is down or behind, or without loans between some shards. */
    DEGRADED,
    UNAVAILABLE;

    public boolean isFullyReplicated() {
        return compareTo(WARNING) <= 0;
    }

    Health selectWorse(Health other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
