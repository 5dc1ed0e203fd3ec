package io.hotshard.engine.execution;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Limits;
import io.hotshard.api.Outcome;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.ReplyFrame;

/** The boundary around application code: whatever a function does, the outcome is a reply to its one call. */
final class FunctionRunner {
    private static final int MAX_MESSAGE_CHARS = 500;

    enum Status {
        OK,
        REJECTED,
        FAILED
    }

    private FunctionRunner() {}

    /** Runs call in transaction and appends its reply to output. The writes stay in the transaction. */
    static Status runFunction(FunctionCall call, Transaction transaction, ByteWriter output) {
        int replyOffset = output.getLength();
        transaction.begin(call);
        try {
            Status status = encodeResult(call.function, call.arguments, transaction, output);
            if (output.getLength() - replyOffset > Limits.MAX_RESULT_BYTES) {
                throw WriteSet.createLimitError("the result exceeds " + Limits.MAX_RESULT_BYTES + " bytes");
            }
            return status;
        } catch (Throwable thrown) {
            output.truncate(replyOffset);
            output.writeBytes(describeFailure(call.function, thrown, ErrorCode.FUNCTION_FAILED)
                    .encodeReply());
            return Status.FAILED;
        }
    }

    /** Converts what application code threw. It cannot claim a code that would make a client retry. */
    static CallError describeFailure(TransactionFunction<?, ?> function, Throwable thrown, ErrorCode defaultCode) {
        ErrorCode code = defaultCode;
        String message;
        if (thrown instanceof HotshardException exception
                && (exception.getErrorCode() == ErrorCode.INVALID_ARGUMENT
                        || exception.getErrorCode() == ErrorCode.TOO_LARGE)) {
            code = exception.getErrorCode();
            message = String.valueOf(exception.getMessage());
        } else {
            message = function + ": " + thrown;
        }
        return new CallError(
                code, Outcome.NOT_APPLIED, message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARS)));
    }

    private static <A extends Record, V extends Record> Status encodeResult(
            TransactionFunction<A, V> function, Record arguments, Transaction transaction, ByteWriter output) {
        Result<V> result = function.getBody()
                .execute(transaction, function.getArgumentType().cast(arguments));
        output.writeByte(ReplyFrame.RESULT);
        function.getResultCodec().encode(result, output);
        return result.isOk() ? Status.OK : Status.REJECTED;
    }
}
