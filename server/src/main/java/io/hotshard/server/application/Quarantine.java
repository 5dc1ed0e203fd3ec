package io.hotshard.server.application;

/**
 * The decision that no node runs entryPoint, because it blocked a thread of nodeId.
 *
 * @param location the JDK method that could not be interrupted, and its caller
 * @param durationSeconds counts from when a node learns of the decision
 */
record Quarantine(EntryPoint entryPoint, int nodeId, String location, int durationSeconds) {
    static final int UNTIL_DEPLOY = Integer.MAX_VALUE;

    boolean lastsUntilDeploy() {
        return durationSeconds == UNTIL_DEPLOY;
    }

    @Override
    public String toString() {
        return entryPoint + " is quarantined "
                + (lastsUntilDeploy() ? "until the next deploy" : "for " + durationSeconds + " s")
                + ": it blocked nodeId=" + nodeId + " in " + location;
    }
}
