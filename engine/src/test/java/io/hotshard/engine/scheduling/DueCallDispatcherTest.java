package io.hotshard.engine.scheduling;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ScheduledCall;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.call.DueCall;
import io.hotshard.engine.call.DueCall.Admission;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class DueCallDispatcherTest {
    private static final long DUE_MS = 1_000;
    private static final long LATE_MS = DUE_MS + 5_000;
    private static final long HOME_HASH = 1;
    private static final long OTHER_HOME_HASH = 2;
    private static final long SECOND_NS = 1_000_000_000;
    /** The pace allows one call of this duration in 500 ms. */
    private static final long EXECUTION_NS = 100_000_000;

    @AutoClose
    private final RowStore rows = new OffHeapRowStore();

    private final ReservedPermits reservedPermits = new ReservedPermits(0, _ -> true, 0);
    private final DueCallDispatcher dispatcher = new DueCallDispatcher(() -> rows, reservedPermits, (_, _) -> true);
    private long lastCallId;

    @Test
    void startsOnlyCallsWithPermitsBeforeNextStart() {
        for (int index = 0; index < 10; index++) {
            addCall(DUE_MS, HOME_HASH);
        }
        assertEquals(1, executeCalls(DUE_MS, 0, EXECUTION_NS).size());
        long nextStartNs = dispatcher.getNextStartNs(DUE_MS);
        assertTrue(nextStartNs > EXECUTION_NS, "nextStartNs=" + nextStartNs);

        dispatcher.addPermit(OTHER_HOME_HASH);
        assertEquals(List.of(), executeCalls(DUE_MS, EXECUTION_NS, EXECUTION_NS));

        dispatcher.addPermit(HOME_HASH);
        assertEquals(
                List.of(Admission.CLIENT_PERMIT),
                executeCalls(DUE_MS, EXECUTION_NS, EXECUTION_NS).stream()
                        .map(call -> call.admission)
                        .toList());
        assertEquals(nextStartNs, dispatcher.getNextStartNs(DUE_MS));
        assertEquals(List.of(), executeCalls(DUE_MS, nextStartNs - 1, EXECUTION_NS));
        assertEquals(1, executeCalls(DUE_MS, nextStartNs, EXECUTION_NS).size());
    }

    @Test
    void exemptsAllLateCallsFromLockAfterOneWait() {
        for (int index = 0; index < 10; index++) {
            addCall(DUE_MS, HOME_HASH);
        }
        addCall(LATE_MS + 1, HOME_HASH);
        DueCall firstCall = executeCalls(LATE_MS, 0, EXECUTION_NS).getFirst();
        assertFalse(firstCall.isLockExempt);
        dispatcher.suspendPartition(firstCall);
        assertEquals(List.of(), executeCalls(LATE_MS, SECOND_NS, 0));
        dispatcher.resumeQueues(LATE_MS);

        List<DueCall> calls = executeCalls(LATE_MS + 1, SECOND_NS, 0);

        assertEquals(11, calls.size());
        calls.forEach(call -> assertEquals(call.key.timeMs() <= LATE_MS, call.isLockExempt, call.key::toString));
    }

    @Test
    void exemptsCallsWithoutOwnQueueFromLock() {
        int queueCount = 256;
        for (int homeHash = 1; homeHash <= queueCount + 10; homeHash++) {
            addCall(DUE_MS, homeHash);
        }
        reservedPermits.reservePermit(addCall(DUE_MS, queueCount + 11), queueCount + 11, 0);

        List<DueCall> calls = executeCalls(DUE_MS, 0, 0);

        assertEquals(queueCount + 11, calls.size());
        calls.forEach(call -> assertEquals(call.partitionHash > queueCount, call.isLockExempt, call.key::toString));
    }

    private ScheduledCall addCall(long timeMs, long homeHash) {
        ScheduledCall key = new ScheduledCall(timeMs, ++lastCallId);
        ByteWriter row = new ByteWriter();
        row.writeLong(homeHash);
        rows.put(
                SystemTables.PARTITION_HASH,
                SystemTables.SCHEDULED_CALLS,
                timeMs,
                key.callId(),
                row.getArray(),
                0,
                row.getLength(),
                null);
        dispatcher.includeKey(key);
        return key;
    }

    /** Returns all calls that can start at nowNs, and charges executionNs for each. */
    private List<DueCall> executeCalls(long timeMs, long nowNs, long executionNs) {
        List<DueCall> calls = new ArrayList<>();
        while (dispatcher.getNextStartNs(timeMs) <= nowNs) {
            DueCall call = dispatcher.takeCall(timeMs, nowNs);
            if (call != null) {
                dispatcher.chargeExecution(call, nowNs, nowNs + executionNs);
                calls.add(call);
            }
        }
        return calls;
    }
}
