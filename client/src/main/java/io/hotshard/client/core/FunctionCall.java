package io.hotshard.client.core;

import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Decoder;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Directory;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A call of a transaction function, whose result is decoded as a T. The constructor can run on any thread. */
public final class FunctionCall<T> extends PendingCall<T> {
    /** Returns a copy of a result's bytes. */
    public static final Decoder<byte[]> RESULT_COPIER = reader -> reader.readBytes(reader.getRemainingBytes());

    private static final RequestId POLL_REQUEST_ID = new RequestId(0, CallFrame.POLL_REQUEST_ID_LOW);

    /** {@link HomeRouter} replaces it while the call is in no queue. */
    EncodedCall call;

    boolean isPoll;

    private final Decoder<T> resultDecoder;
    private @Nullable RequestId requestId;

    public FunctionCall(
            EncodedCall call, Decoder<T> resultDecoder, @Nullable RequestId requestId, CallCallback<T> callback) {
        super(callback);
        this.call = call;
        this.resultDecoder = resultDecoder;
        this.requestId = requestId;
    }

    public static <A extends Record, V extends Record> FunctionCall<Result<V>> createCall(
            TransactionFunction<A, V> function,
            A arguments,
            @Nullable RequestId requestId,
            CallCallback<Result<V>> callback) {
        FunctionCall<Result<V>> call = new FunctionCall<>(
                EncodedCall.encodeCall(function, arguments), function.getResultCodec(), requestId, callback);
        call.function = function;
        return call;
    }

    static FunctionCall<byte[]> createPoll(EncodedCall read, CallCallback<byte[]> callback) {
        FunctionCall<byte[]> call = new FunctionCall<>(read, RESULT_COPIER, null, callback);
        call.isPoll = true;
        return call;
    }

    /** Gives a write that has no request ID a new one. */
    void ensureRequestId(Clock clock, RandomGenerator random) {
        if (requestId == null && !call.readOnly) {
            requestId = RequestId.create(clock.getWallTimeMs(), random);
        }
    }

    void writeAttempt(ByteWriter writer) {
        call.writeAttempt(writer, callId, isPoll ? POLL_REQUEST_ID : requestId);
    }

    @Override
    int findShardId(Directory directory) {
        return directory.findShardId(call.partitionHash);
    }

    @Override
    long getPartitionHash() {
        return call.partitionHash;
    }

    @Override
    Priority getPriority() {
        return call.priority;
    }

    @Override
    boolean requiresAdminToken() {
        return function != null && function.isBulk();
    }

    @Override
    int getArgumentBytes() {
        return call.arguments.length;
    }

    @Override
    @Nullable
    RequestId getRequestId() {
        return requestId;
    }

    @Override
    T decodeResult(ByteReader reader) {
        return resultDecoder.decode(reader);
    }
}
