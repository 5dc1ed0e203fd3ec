package io.hotshard.cluster;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The total call rate of the leaders that run on one thread, and the pace at which they leave it. Thread-safe. */
public final class LeaderThread {
    /** Exceeds the time in which a leader's new node measures it, and reports the load to the other leaders. */
    private static final long DEPARTURE_INTERVAL_NS = 1_000_000_000;

    private final AtomicLong callsPerSecond = new AtomicLong();
    private final AtomicInteger heavyLeaderCount = new AtomicInteger();
    private final AtomicInteger leaderCount = new AtomicInteger();
    private volatile long nextDepartureNs = Long.MIN_VALUE;

    void addCallsPerSecond(long difference) {
        callsPerSecond.addAndGet(difference);
    }

    void addLeaders(int difference) {
        leaderCount.addAndGet(difference);
    }

    int getLeaderCount() {
        return leaderCount.get();
    }

    void addHeavyLeaders(int difference) {
        heavyLeaderCount.addAndGet(difference);
    }

    /**
     * Returns whether a leader may leave for a less loaded node. All leaders see the same report of that node, and would overload it
     * together, so they leave one at a time. Only a heavy leader gets its thread to itself at once.
     */
    boolean allowsDeparture(long nowNs) {
        return nowNs >= nextDepartureNs || heavyLeaderCount.get() > 0;
    }

    void recordDeparture(long nowNs) {
        nextDepartureNs = nowNs + DEPARTURE_INTERVAL_NS;
    }

    public long getCallsPerSecond() {
        return callsPerSecond.get();
    }
}
