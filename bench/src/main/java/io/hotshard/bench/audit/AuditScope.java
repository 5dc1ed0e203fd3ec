package io.hotshard.bench.audit;

import io.hotshard.bench.workload.Dataset;

/** The events and the fans that one auditor checks. Its history has the calls that {@link CallRouter} selects for it. */
public record AuditScope(AuditAssignment assignment, int auditorIndex) {
    public static AuditScope createWholeScope(Dataset dataset) {
        return new AuditScope(new AuditAssignment(dataset, 1), 0);
    }

    boolean isWhole() {
        return assignment.getAuditorCount() == 1;
    }

    boolean includesEvent(int eventIndex) {
        return assignment.getEventAuditorIndex(eventIndex) == auditorIndex;
    }

    boolean includesFan(int fanIndex) {
        return assignment.getFanAuditorIndex(fanIndex) == auditorIndex;
    }
}
