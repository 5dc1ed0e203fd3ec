package io.hotshard.bench.scenario;

/** The servers that a fault hits. All but the last name one server, with the {@link Role} of the same name. */
public enum FaultTarget {
    HOT_LEADER,
    HOT_FOLLOWER,
    RELAY,
    WALLET_LEADER,
    SPARE,
    /** Every server in the zone of the most popular event's leader. */
    HOT_ZONE
}
