package io.hotshard.client.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Priority;
import io.hotshard.api.Result;
import io.hotshard.client.EchoApplication;
import io.hotshard.client.EchoApplication.Message;
import org.junit.jupiter.api.Test;

/** All earlier calls of a client went to one partition, and some of them wait for credit. */
final class QuietPartitionTest {
    private static final int SENT_CALL_COUNT = 100;

    private final CallQueue queue = new CallQueue(Priority.NORMAL);

    @Test
    void overtakesLargeBacklog() {
        checkOvertaking(20);
    }

    @Test
    void overtakesSmallBacklog() {
        checkOvertaking(2);
    }

    private void checkOvertaking(int backlogCallCount) {
        for (int count = 0; count < SENT_CALL_COUNT; count++) {
            queue.removeNextCall(addCall(1));
        }
        for (int count = 0; count < backlogCallCount; count++) {
            addCall(1);
        }
        queue.endBurst();

        addCall(2);

        assertEquals(1, queue.countOvertakingCalls());
    }

    private PendingCall<?> addCall(long partitionId) {
        PendingCall<?> call =
                FunctionCall.createCall(EchoApplication.ECHO, new Message(partitionId, ""), null, new CallCallback<>() {
                    @Override
                    public void handleResult(Result<Message> result) {}

                    @Override
                    public void handleError(CallException error) {}
                });
        queue.addCall(call, 0);
        return call;
    }
}
