package io.hotshard.testkit;

/** The frames that have reached their destination through a relay. */
record RelayCounts(int callFrameCount, int linkFrameCount) {
    static final RelayCounts ZERO = new RelayCounts(0, 0);

    RelayCounts addCounts(RelayCounts other) {
        return new RelayCounts(callFrameCount + other.callFrameCount, linkFrameCount + other.linkFrameCount);
    }
}
