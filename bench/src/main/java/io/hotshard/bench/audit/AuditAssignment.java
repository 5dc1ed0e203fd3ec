package io.hotshard.bench.audit;

import io.hotshard.bench.workload.Dataset;
import io.hotshard.ticketing.Tables;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Divides the events and the fans among auditors, so that each gets about as many calls. Computed from the plan alone. */
public final class AuditAssignment {
    /** Fans are assigned by the first bits of their hashes, so that an auditor exports them from few shards. */
    private static final int FAN_GROUP_BITS = 10;

    private final Dataset dataset;
    private final int[] auditorIndexesByEvent;
    private final int[] auditorIndexesByFanGroup = new int[1 << FAN_GROUP_BITS];
    private final double[] callCountsByAuditor;

    /** Assigns the busiest event first, and the fans last, each to the auditor with the fewest calls so far. */
    public AuditAssignment(Dataset dataset, int auditorCount) {
        this.dataset = dataset;
        auditorIndexesByEvent = new int[dataset.getEventCount()];
        callCountsByAuditor = new double[auditorCount];
        IntStream.range(0, dataset.getEventCount())
                .boxed()
                .sorted(Comparator.comparingDouble(this::estimateCallCount).reversed())
                .forEach(index -> auditorIndexesByEvent[index] = assignCalls(estimateCallCount(index)));
        double callsPerFanGroup = Arrays.stream(callCountsByAuditor).sum() / auditorIndexesByFanGroup.length;
        Arrays.setAll(auditorIndexesByFanGroup, _ -> assignCalls(callsPerFanGroup));
    }

    int getAuditorCount() {
        return callCountsByAuditor.length;
    }

    int getEventAuditorIndex(int eventIndex) {
        return auditorIndexesByEvent[eventIndex];
    }

    int getFanAuditorIndex(int fanIndex) {
        long hash = Tables.FAN.hashPartition(dataset.getFanId(fanIndex));
        return auditorIndexesByFanGroup[(int) (hash >>> (Long.SIZE - FAN_GROUP_BITS))];
    }

    private double estimateCallCount(int eventIndex) {
        return dataset.getScheduledRate(eventIndex)
                * (dataset.getWorkload().getDurationSeconds() - dataset.getOpeningSecond(eventIndex));
    }

    private int assignCalls(double callCount) {
        int auditorIndex = 0;
        for (int index = 1; index < callCountsByAuditor.length; index++) {
            auditorIndex = callCountsByAuditor[index] < callCountsByAuditor[auditorIndex] ? index : auditorIndex;
        }
        callCountsByAuditor[auditorIndex] += callCount;
        return auditorIndex;
    }
}
