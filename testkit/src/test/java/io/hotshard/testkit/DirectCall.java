package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFlags;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.PositionRuns;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.Counts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One attempt on its own connection to one replica. Unlike a client, it never retries and never times out. */
final class DirectCall implements ClientConnection {
    private final SimulatedCluster cluster;
    private final TransactionFunction<Command, Counts> function;
    private final Command command;
    private final RequestId requestId;
    private @Nullable Result<Counts> result;
    private @Nullable CallError error;
    private HistoryPosition replyPosition = HistoryPosition.NONE;
    private HistoryPosition seenPosition = HistoryPosition.NONE;
    private long lastRevocationNs = Long.MIN_VALUE;

    DirectCall(
            SimulatedCluster cluster,
            TransactionFunction<Command, Counts> function,
            Command command,
            RequestId requestId) {
        this.cluster = cluster;
        this.function = function;
        this.command = command;
        this.requestId = requestId;
    }

    /** Sends a new attempt of this call's request to host. */
    DirectCall sendTo(ReplicaHost host) {
        return sendTo(host, CallFlags.NONE);
    }

    /** Sends a cancellation of this call's request to host. */
    DirectCall sendCancellationTo(ReplicaHost host) {
        return sendTo(host, CallFlags.CANCEL);
    }

    /** Sends a new attempt as from the thread of a socket, which need not be that of the replica. */
    DirectCall sendThroughDispatcher(ReplicaHost host) {
        DirectCall attempt = copyTo(cluster);
        host.getNode().getRuntime().getDispatcher().receiveClientFrame(attempt, encodeFrame(host, CallFlags.NONE));
        return attempt;
    }

    /** Reports on this attempt's connection that the node of host has just learned of a revocation. */
    void recordRevocation(ReplicaHost host) {
        lastRevocationNs = host.getNode().getMonotonicNs();
    }

    @Override
    public long getLastRevocationNs() {
        return lastRevocationNs;
    }

    private DirectCall sendTo(ReplicaHost host, int flags) {
        DirectCall attempt = copyTo(cluster);
        host.deliverInput(replica -> replica.receiveClientFrame(attempt, encodeFrame(host, flags)));
        return attempt;
    }

    private byte[] encodeFrame(ReplicaHost host, int flags) {
        ByteWriter arguments = new ByteWriter();
        function.getArgumentCodec().encode(command, arguments);
        ByteWriter frame = new ByteWriter();
        CallFrame.writeHeader(frame, host.getShardId(), function.getPriority(), Scenario.TIMEOUT_MS);
        CallFrame.writeCall(
                frame,
                1,
                function.getId(),
                function.hashHomePartition(command),
                requestId.highBits(),
                requestId.lowBits(),
                arguments.toByteArray(),
                flags);
        PositionRuns positions = new PositionRuns();
        positions.addCall(seenPosition);
        positions.finishFrame(frame);
        return frame.toByteArray();
    }

    /** Sends a new attempt with the position of this one's reply. */
    DirectCall sendWithPositionTo(ReplicaHost host) {
        seenPosition = replyPosition;
        return sendTo(host);
    }

    /** Returns the same request, not yet sent, for another cluster. */
    DirectCall copyTo(SimulatedCluster otherCluster) {
        return new DirectCall(otherCluster, function, command, requestId);
    }

    RequestId getRequestId() {
        return requestId;
    }

    boolean isAnswered() {
        return result != null || error != null;
    }

    boolean hasResult() {
        return result != null;
    }

    Result<Counts> awaitResult() {
        awaitReply();
        assertNull(error, function + " has no result");
        return result;
    }

    List<Long> awaitCounts() {
        return awaitResult().getValue().values();
    }

    /** Returns the first count. */
    long awaitCount() {
        return awaitCounts().getFirst();
    }

    CallError awaitError() {
        awaitReply();
        assertNull(result, function + " has no error");
        return error;
    }

    @Override
    public void sendFrame(byte[] frame) {
        assertFalse(isAnswered(), function + " was answered twice");
        ReplyFrame replies = new ReplyFrame(frame);
        replies.readNextReply();
        replyPosition = replies.getPosition();
        error = replies.getError();
        result = error == null ? function.getResultCodec().decode(replies.getBody()) : null;
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    private void awaitReply() {
        cluster.getEvents()
                .runUntil(
                        this::isAnswered,
                        Scenario.TIMEOUT_MS,
                        () -> function + " has no reply:" + cluster.describeShards());
    }
}
