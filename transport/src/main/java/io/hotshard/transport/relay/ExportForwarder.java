package io.hotshard.transport.relay;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.transport.StreamConnection;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Holds a relay's requests for pages until it knows the leader. They use no credit, and the leader checks the rights. */
final class ExportForwarder {
    private static final int MAX_UNANSWERED_COUNT = 4096;
    private static final CallError QUEUE_FULL = new CallError(
            ErrorCode.OVERLOADED,
            Outcome.NOT_APPLIED,
            "the relay has at least " + MAX_UNANSWERED_COUNT + " unanswered calls");

    private record Request(StreamConnection client, ExportFrame export) {}

    private final int shardId;
    private final ForwardedCalls forwardedCalls;
    private final Queue<Request> requests = new ArrayDeque<>();

    ExportForwarder(int shardId, ForwardedCalls forwardedCalls) {
        this.shardId = shardId;
        this.forwardedCalls = forwardedCalls;
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    /** Queues or refuses an EXPORT frame. A malformed one throws. */
    void offerFrame(StreamConnection client, byte[] frame) {
        Request request = new Request(client, ExportFrame.decodeFrame(frame));
        if (requests.size() + forwardedCalls.getCallCount() < MAX_UNANSWERED_COUNT) {
            requests.add(request);
        } else {
            refuseRequest(request, QUEUE_FULL);
        }
    }

    void sendRequests(Consumer<byte[]> leader) {
        for (Request request; (request = requests.poll()) != null; ) {
            int callId = forwardedCalls.addCall(request.client, request.export.callId(), Priority.NORMAL);
            leader.accept(request.export.withCallId(callId).encodeFrame(shardId));
        }
    }

    void refuseRequests(CallError error) {
        for (Request request; (request = requests.poll()) != null; ) {
            refuseRequest(request, error);
        }
    }

    private void refuseRequest(Request request, CallError error) {
        request.client.sendFrame(ReplyFrame.refuseFrame(request.export.encodeFrame(shardId), error));
    }
}
