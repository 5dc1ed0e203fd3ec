package io.hotshard.bench.scenario;

/** What a host does at the start of a run. A server has the first role that applies. */
public enum Role {
    HOT_LEADER,
    HOT_FOLLOWER,
    RELAY,
    WALLET_LEADER,
    /** A server that leads no wallets, such as an unused reserved one. */
    SPARE,
    GENERATOR,
    /** Only reads the change feed and runs the archive. */
    CONSUMER
}
