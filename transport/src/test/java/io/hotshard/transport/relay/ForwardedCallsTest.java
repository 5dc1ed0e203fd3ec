package io.hotshard.transport.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Priority;
import io.hotshard.transport.StreamConnection;
import io.hotshard.transport.StreamReceiver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ForwardedCallsTest {
    private static final long MS = 1_000_000;
    private static final int HIGH_CALL_COUNT = 100;
    private static final int NORMAL_CALL_COUNT = 2_000;

    private final StreamReceiver<StreamConnection> receiver = new StreamReceiver<>(0, 1 << 20, functionId -> true);
    private final ForwardedCalls calls = new ForwardedCalls(receiver);
    private final List<Priority> answeredPriorities = new ArrayList<>();

    @Test
    void givesEverySecondAnswerToClientWithHighPriorityReply() {
        receiver.setIntervalNs(10 * MS);
        List<Integer> callIds = new ArrayList<>();
        for (int index = 0; index < HIGH_CALL_COUNT + NORMAL_CALL_COUNT; index++) {
            Priority priority = index < HIGH_CALL_COUNT ? Priority.HIGH : Priority.NORMAL;
            callIds.add(calls.addCall(createClient(priority), 0, priority));
        }

        Collections.reverse(callIds);
        callIds.forEach(callId -> calls.answerCall(callId, new byte[1], 0, 1));
        for (long nowNs = 0; nowNs < 1_000 * MS; nowNs += MS) {
            receiver.poll(nowNs);
        }

        List<Priority> expectedPriorities = new ArrayList<>();
        Collections.nCopies(HIGH_CALL_COUNT, List.of(Priority.HIGH, Priority.NORMAL))
                .forEach(expectedPriorities::addAll);
        expectedPriorities.addAll(Collections.nCopies(NORMAL_CALL_COUNT - HIGH_CALL_COUNT, Priority.NORMAL));
        assertEquals(expectedPriorities, answeredPriorities);
    }

    private StreamConnection createClient(Priority priority) {
        return new StreamConnection() {
            @Override
            public void sendFrame(byte[] frame) {
                answeredPriorities.add(priority);
            }

            @Override
            public boolean isWritable() {
                return true;
            }
        };
    }
}
