package io.hotshard.cluster.controller;

import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ReplyFrame;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls the local replica of the directory shard, one call at a time. */
final class DirectoryClient {
    private static final int TIMEOUT_MS = 3_000;

    private final Runnable onFailure;

    private final Consumer<byte[]> frameSender;
    private @Nullable Consumer<ByteReader> pendingDecoder;
    private int callId;
    private long deadlineMs;

    /** onFailure runs after an error, a rejection or a timeout. The outcome of a write is then unknown. */
    DirectoryClient(Consumer<byte[]> frameSender, int firstCallId, Runnable onFailure) {
        this.frameSender = frameSender;
        this.callId = firstCallId;
        this.onFailure = onFailure;
    }

    boolean isIdle() {
        return pendingDecoder == null;
    }

    <A extends Record, V extends Record> void startCall(
            TransactionFunction<A, V> function, A arguments, RequestId requestId, long nowMs, Consumer<V> onValue) {
        ByteWriter encodedArguments = new ByteWriter();
        function.getArgumentCodec().encode(arguments, encodedArguments);
        ByteWriter frame = new ByteWriter();
        CallFrame.writeHeader(frame, DirectoryShard.SHARD_ID, Priority.NORMAL, TIMEOUT_MS);
        CallFrame.writeCall(
                frame,
                ++callId,
                function.getId(),
                function.hashHomePartition(arguments),
                requestId.highBits(),
                requestId.lowBits(),
                encodedArguments.toByteArray());
        deadlineMs = nowMs + TIMEOUT_MS;
        pendingDecoder = body -> {
            Result<V> result = function.getResultCodec().decode(body);
            if (result.isOk()) {
                onValue.accept(result.getValue());
            } else {
                onFailure.run();
            }
        };
        frameSender.accept(frame.toByteArray());
    }

    void handleReplies(byte[] frame) {
        for (ReplyFrame replies = new ReplyFrame(frame); replies.hasNextReply(); ) {
            replies.readNextReply();
            Consumer<ByteReader> decoder = pendingDecoder;
            if (decoder != null && replies.getCallId() == callId) {
                pendingDecoder = null;
                if (replies.getError() != null) {
                    onFailure.run();
                } else {
                    decoder.accept(replies.getBody());
                }
            }
        }
    }

    void checkTimeout(long nowMs) {
        if (pendingDecoder != null && nowMs >= deadlineMs) {
            pendingDecoder = null;
            onFailure.run();
        }
    }
}
