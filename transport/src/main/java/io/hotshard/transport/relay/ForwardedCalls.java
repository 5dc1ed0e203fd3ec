package io.hotshard.transport.relay;

import io.hotshard.api.Priority;
import io.hotshard.transport.StreamConnection;
import io.hotshard.transport.StreamReceiver;
import org.jspecify.annotations.Nullable;

/**
 * Maps the IDs under which a relay has forwarded calls to their clients, without an object per call. An ID is never
 * reused, so a late reply to an abandoned call matches nothing. IDs whose slot is occupied are skipped.
 */
final class ForwardedCalls {
    /** Leaves room for the IDs that one more burst can take or skip. */
    private static final int MAX_CALL_ID = Integer.MAX_VALUE - (1 << 28);

    /** Small enough that the table grows during the warm-up, so that a sale does not deoptimize its callers. */
    private static final int INITIAL_SLOT_COUNT = 4;

    /** Takes the reply to a call that stands for several. */
    @FunctionalInterface
    interface ReplyHandler {
        void handleReply(byte[] reply, int offset, int length);
    }

    private final StreamReceiver<StreamConnection> receiver;
    /** Each is a StreamConnection or a ReplyHandler. */
    private @Nullable Object[] clients = new Object[INITIAL_SLOT_COUNT];
    /** The relay's call ID in the high half, and the client's in the low half. */
    private long[] callIdPairs = new long[INITIAL_SLOT_COUNT];

    private boolean[] highPriorityFlags = new boolean[INITIAL_SLOT_COUNT];
    private int callCount;
    private int nextCallId;

    ForwardedCalls(StreamReceiver<StreamConnection> receiver) {
        this.receiver = receiver;
    }

    boolean isEmpty() {
        return callCount == 0;
    }

    int getCallCount() {
        return callCount;
    }

    boolean isExhausted() {
        return nextCallId > MAX_CALL_ID;
    }

    /** Returns a bound above all IDs so far. */
    int getNextCallId() {
        return nextCallId;
    }

    /** Returns the ID under which to forward the call. */
    int addCall(StreamConnection client, int clientCallId, Priority priority) {
        return fillSlot(client, clientCallId, priority);
    }

    int addCall(ReplyHandler handler) {
        return fillSlot(handler, 0, Priority.NORMAL);
    }

    private int fillSlot(Object client, int clientCallId, Priority priority) {
        if (2 * callCount >= clients.length) {
            growTable();
        }
        int mask = clients.length - 1;
        while (clients[nextCallId & mask] != null) {
            nextCallId++;
        }
        clients[nextCallId & mask] = client;
        callIdPairs[nextCallId & mask] = (long) nextCallId << Integer.SIZE | Integer.toUnsignedLong(clientCallId);
        highPriorityFlags[nextCallId & mask] = priority == Priority.HIGH;
        callCount++;
        return nextCallId++;
    }

    /** Passes a reply to the client of callId, unless that call has been answered. */
    void answerCall(int callId, byte[] reply, int offset, int length) {
        int slot = callId & (clients.length - 1);
        Object client = clients[slot];
        if (client != null && getCallId(callIdPairs[slot]) == callId) {
            clients[slot] = null;
            callCount--;
            if (client instanceof StreamConnection connection) {
                receiver.addReply(connection, (int) callIdPairs[slot], reply, offset, length);
                if (highPriorityFlags[slot]) {
                    receiver.prioritizeAnswer(connection);
                }
            } else {
                ((ReplyHandler) client).handleReply(reply, offset, length);
            }
        }
    }

    /** Returns null if callId has been answered, or stands for several calls. */
    @Nullable
    StreamConnection findClient(int callId) {
        int slot = callId & (clients.length - 1);
        return getCallId(callIdPairs[slot]) == callId && clients[slot] instanceof StreamConnection client
                ? client
                : null;
    }

    void answerCallsBelow(int callIdLimit, byte[] reply) {
        for (int index = 0; index < clients.length && callCount > 0; index++) {
            int callId = getCallId(callIdPairs[(nextCallId + index) & (clients.length - 1)]);
            if (callId < callIdLimit) {
                answerCall(callId, reply, 0, reply.length);
            }
        }
    }

    private static int getCallId(long callIdPair) {
        return (int) (callIdPair >>> Integer.SIZE);
    }

    /** IDs that differ under the old mask also differ under the new one. */
    private void growTable() {
        @Nullable Object[] oldClients = clients;
        long[] oldPairs = callIdPairs;
        boolean[] oldFlags = highPriorityFlags;
        clients = new Object[2 * oldClients.length];
        callIdPairs = new long[clients.length];
        highPriorityFlags = new boolean[clients.length];
        for (int oldSlot = 0; oldSlot < oldClients.length; oldSlot++) {
            if (oldClients[oldSlot] != null) {
                int slot = getCallId(oldPairs[oldSlot]) & (clients.length - 1);
                clients[slot] = oldClients[oldSlot];
                callIdPairs[slot] = oldPairs[oldSlot];
                highPriorityFlags[slot] = oldFlags[oldSlot];
            }
        }
    }
}
