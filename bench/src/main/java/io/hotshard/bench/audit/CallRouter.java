package io.hotshard.bench.audit;

import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.History;
import io.hotshard.bench.history.Status;
import io.hotshard.bench.workload.Operation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Selects the auditors of each call in one generator's history. An event's auditor gets all calls on the event. A fan's
 * auditor gets those that change or depend on the fan's rows, and all calls on any order that the fan has owned. All
 * calls on one order come from one generator, so the selection needs no other history.
 */
public final class CallRouter {
    private record OrderKey(int eventIndex, long orderId) {}

    private final AuditAssignment assignment;
    private final Map<OrderKey, BitSet> auditorsByTransferredOrder = new HashMap<>();
    private final BitSet auditorIndexes = new BitSet();

    public CallRouter(AuditAssignment assignment, History history) {
        this.assignment = assignment;
        history.streamCallIndexes()
                .mapToObj(history::getCall)
                .filter(call -> call.operation == Operation.TRANSFER_ORDER && call.isOk())
                .forEach(transfer -> addFanAuditors(
                        transfer,
                        auditorsByTransferredOrder.computeIfAbsent(
                                new OrderKey(transfer.eventIndex, transfer.subjectId), _ -> new BitSet())));
    }

    /** Returns the indexes of the auditors of call. The next invocation overwrites them. */
    public BitSet selectAuditors(CallRecord call) {
        auditorIndexes.clear();
        if (call.eventIndex != CallRecord.NONE) {
            auditorIndexes.set(assignment.getEventAuditorIndex(call.eventIndex));
        }
        if (call.isOk() || call.status == Status.INSUFFICIENT_FUNDS) {
            addFanAuditors(call, auditorIndexes);
        }
        if (call.isOk() && (call.operation.createsOrder() || call.operation.needsOrder())) {
            long orderId = call.operation.createsOrder() ? call.resultValue : call.subjectId;
            BitSet ownerAuditors = auditorsByTransferredOrder.get(new OrderKey(call.eventIndex, orderId));
            if (ownerAuditors != null) {
                auditorIndexes.or(ownerAuditors);
            }
        }
        return auditorIndexes;
    }

    private void addFanAuditors(CallRecord call, BitSet indexes) {
        if (call.fanIndex != CallRecord.NONE) {
            indexes.set(assignment.getFanAuditorIndex(call.fanIndex));
        }
        if (call.recipientIndex != CallRecord.NONE) {
            indexes.set(assignment.getFanAuditorIndex(call.recipientIndex));
        }
    }
}
