package io.hotshard.server.node;

import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Gives a busy leader loop one of a process's two CPUs to itself. Otherwise each result spill or compilation takes a
 * third of that loop's time, and leaves a queue that drains slowly. See journal/threading.md.
 */
final class CoreReservation {
    /** A stadium sells out in 300 ms, so the reservation must start much sooner. */
    private static final Duration SHARED_PERIOD = Duration.ofMillis(20);

    private static final Duration RESERVED_PERIOD = Duration.ofMillis(500);

    private static final int MIN_START_PERCENT = 70;
    private static final int MIN_CONTINUE_PERCENT = 55;

    /** Above this, the client loop and the log threads do not fit on the other CPU. */
    private static final int MAX_CLIENT_PERCENT = 65;

    private final int leaderThreadId;
    private final BitSet allCpus;
    private final BitSet reservedCpus = new BitSet();
    private final BitSet otherCpus;
    private boolean reserved;

    private CoreReservation(int leaderThreadId, BitSet allCpus) {
        this.leaderThreadId = leaderThreadId;
        this.allCpus = allCpus;
        this.otherCpus = allCpus.get(0, allCpus.length() - 1);
        reservedCpus.set(allCpus.length() - 1);
    }

    /** Follows the load of the two loops until the process ends. With more CPUs, other threads find an idle one. */
    static void startReserving(NodeLoop leaderLoop, NodeLoop clientLoop) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        int leaderThreadId = CompletableFuture.supplyAsync(CpuAffinity::getCurrentThreadId, leaderLoop)
                .join();
        BitSet cpus = CpuAffinity.getCpus(leaderThreadId);
        if (cpus.cardinality() == 2) {
            CoreReservation reservation = new CoreReservation(leaderThreadId, cpus);
            Thread.ofPlatform()
                    .name("core-reservation")
                    .daemon()
                    .start(() -> reservation.followLoad(leaderLoop, clientLoop));
        }
    }

    static boolean shouldReserve(boolean reserved, int leaderBusyPercent, int clientBusyPercent) {
        return leaderBusyPercent >= (reserved ? MIN_CONTINUE_PERCENT : MIN_START_PERCENT)
                && clientBusyPercent <= MAX_CLIENT_PERCENT;
    }

    private void followLoad(NodeLoop leaderLoop, NodeLoop clientLoop) {
        CpuMeter leaderMeter = leaderLoop.createCpuMeter();
        CpuMeter clientMeter = clientLoop.createCpuMeter();
        ThreadScheduling.requestTimeSlice(ThreadScheduling.MIN_TIME_SLICE_NS);
        // The first pass loads classes, which takes too long for the start of a sale.
        updateAffinities();
        while (true) {
            LockSupport.parkNanos((reserved ? RESERVED_PERIOD : SHARED_PERIOD).toNanos());
            boolean wasReserved = reserved;
            // A saturated client loop can look idle for one short period.
            int clientBusyPercent = Math.max(clientMeter.measureBusyPercent(), clientLoop.getBusyPercent());
            reserved = shouldReserve(reserved, leaderMeter.measureBusyPercent(), clientBusyPercent);
            if (reserved || wasReserved) {
                updateAffinities();
            }
        }
    }

    /** Visits all threads each time, because a new one inherits the affinity of the thread that started it. */
    private void updateAffinities() {
        for (int threadId : CpuAffinity.listThreadIds()) {
            CpuAffinity.setCpus(threadId, !reserved ? allCpus : threadId == leaderThreadId ? reservedCpus : otherCpus);
        }
    }
}
