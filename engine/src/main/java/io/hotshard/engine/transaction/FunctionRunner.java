package io.hotshard.engine.transaction;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.FunctionRefusedException;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Limits;
import io.hotshard.api.Outcome;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.LengthLimitException;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.TransactionCall;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.LogText;
import io.hotshard.protocol.ReplyFrame;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The boundary around application code: whatever a function does, the outcome is a reply to its one call. */
public final class FunctionRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(FunctionRunner.class);
    private static final int MAX_MESSAGE_CHARS = 500;
    private static final int MAX_STACK_TRACE_CHARS = 4000;
    private static final long MIN_LOG_INTERVAL_NS = 1_000_000_000;
    private static final int RETRY_DELAY_MS = 250;

    public static final CallError HEAP_EXHAUSTED = createRetryableError("other work has filled the node's heap");

    public enum Status {
        /** The writes must commit. */
        OK,
        /** The reply is a rejection that discards the writes. */
        REJECTED,
        FAILED,
        /** The reply is a retryable error whose cause is not the call, so it must not be stored. */
        REFUSED,
        /** The execution has no reply, and must be repeated. */
        INTERRUPTED
    }

    private final Clock clock;
    private boolean overrun;
    private long failureCount;
    private long nextLogNs = Long.MIN_VALUE;

    public FunctionRunner(Clock clock) {
        this.clock = clock;
    }

    /** Returns whether an execution since {@link #clearOverrun} took far longer than a time slice. */
    public boolean hasOverrun() {
        return overrun;
    }

    public void clearOverrun() {
        overrun = false;
    }

    /** Runs call in transaction and appends its reply to output. The writes stay in the transaction. */
    public Status runFunction(TransactionCall call, Transaction transaction, ByteWriter output) {
        FunctionMonitor monitor = call.catalog.getMonitor();
        int replyOffset = output.getLength();
        transaction.begin(call);
        try {
            monitor.beginExecution(call.function, Phase.BODY, call.partitionHash);
        } catch (FunctionRefusedException refusal) {
            return refuseCall(call, refusal, output);
        }
        ExecutionContext context = null;
        try {
            context = transaction.createContext();
            Status status = encodeResult(call.function, call.requireArguments(), context, output);
            monitor.checkLimits();
            if (output.getLength() - replyOffset > Limits.MAX_RESULT_BYTES) {
                throw createResultLimitError();
            }
            if (status == Status.OK) {
                transaction.checkWrites();
            }
            CallError decodingFailure = transaction.getDecodingFailure();
            return decodingFailure == null ? status : refuseExecution(decodingFailure, output, replyOffset);
        } catch (Throwable thrown) {
            if (monitor.permitsRetry(call.function)) {
                return Status.INTERRUPTED;
            }
            if (monitor.isHeapExhaustedByOthers(thrown)) {
                return refuseExecution(HEAP_EXHAUSTED, output, replyOffset);
            }
            CallError decodingFailure = transaction.getDecodingFailure();
            if (decodingFailure != null) {
                return refuseExecution(decodingFailure, output, replyOffset);
            }
            CallError error = describeFailure(call.function, thrown, ErrorCode.FUNCTION_FAILED);
            if (!transaction.getLendableAccesses().hasMissingRows()) {
                reportFailure(call, thrown, error.code());
            }
            output.truncate(replyOffset);
            output.writeBytes(error.encodeReply());
            return Status.FAILED;
        } finally {
            if (context != null) {
                context.endExecution();
            }
            endExecution(monitor);
        }
    }

    public void endExecution(FunctionMonitor monitor) {
        overrun |= monitor.endExecution();
    }

    /** Converts what application code threw. It cannot claim a code that would make a client retry. */
    public static CallError describeFailure(
            TransactionFunction<?, ?> function, Throwable thrown, ErrorCode defaultCode) {
        if (thrown instanceof HotshardException exception
                && (exception.getErrorCode() == ErrorCode.INVALID_ARGUMENT
                        || exception.getErrorCode() == ErrorCode.TOO_LARGE)) {
            String message = formatSafely(thrown, () -> String.valueOf(thrown.getMessage()), MAX_MESSAGE_CHARS);
            return new CallError(exception.getErrorCode(), Outcome.NOT_APPLIED, message);
        }
        String message = formatSafely(thrown, () -> function + ": " + describeThrowable(thrown), MAX_MESSAGE_CHARS);
        return new CallError(defaultCode, Outcome.NOT_APPLIED, message);
    }

    public static CallError describeRefusal(FunctionRefusedException refusal) {
        return new CallError(refusal.getErrorCode(), Outcome.NOT_APPLIED, String.valueOf(refusal.getMessage()));
    }

    public static String describeThrowable(Throwable thrown) {
        return formatSafely(thrown, thrown::toString, MAX_MESSAGE_CHARS);
    }

    /** A deploy that is in progress ends within seconds, so its calls are retried. A rollback lasts. */
    static CallError describeUndecodableRow(Catalog catalog, Table<?> table, MalformedDataException cause) {
        String message = "a row of table " + table + " needs a newer version of the application than version="
                + catalog.getVersion() + ": " + cause.getMessage();
        return catalog.hasWithdrawnConstants(table)
                ? new CallError(ErrorCode.FUNCTION_FAILED, Outcome.NOT_APPLIED, message)
                : createRetryableError(message);
    }

    static CallError describeUnknownSchema(Catalog catalog, Table<?> table) {
        return createRetryableError("a newer version of the application than version=" + catalog.getVersion()
                + " has appended fields to a row of table " + table + ", whose nested records the call replaces");
    }

    static CallError describeOtherHome(Catalog catalog) {
        return createRetryableError("version=" + catalog.getVersion()
                + " of the application selects another home partition than the request has recorded;"
                + " if this lasts after the deploy, cancel the request and send it with a new ID");
    }

    private static CallError createRetryableError(String message) {
        return new CallError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, message, RETRY_DELAY_MS, Frames.NO_NODE, 0);
    }

    private static Status refuseExecution(CallError error, ByteWriter output, int replyOffset) {
        output.truncate(replyOffset);
        output.writeBytes(error.encodeReply());
        return error.code().isRetryable() ? Status.REFUSED : Status.FAILED;
    }

    /** A scheduled call fails even if refusal is retryable, so that it is retried with backoff. */
    private static Status refuseCall(TransactionCall call, FunctionRefusedException refusal, ByteWriter output) {
        if (call instanceof ClientCall && refusal.getErrorCode().isRetryable()) {
            return Status.INTERRUPTED;
        }
        output.writeBytes(describeRefusal(refusal).encodeReply());
        return Status.FAILED;
    }

    private void reportFailure(TransactionCall call, Throwable thrown, ErrorCode code) {
        call.catalog.getMonitor().handleFailure(call.function, !(call instanceof ClientCall), thrown);
        if (code != ErrorCode.FUNCTION_FAILED || call.catalog.getMonitor().isWarmUp()) {
            return;
        }
        failureCount++;
        long nowNs = clock.getMonotonicNs();
        if (nowNs >= nextLogNs) {
            nextLogNs = nowNs + MIN_LOG_INTERVAL_NS;
            String stackTrace = formatSafely(thrown, () -> LogText.formatStackTrace(thrown), MAX_STACK_TRACE_CHARS);
            LOGGER.warn("function={} failed, failureCount={}: {}", call.function, failureCount, stackTrace);
        }
    }

    /** The methods of an application's exception are application code too, so they can throw. */
    private static String formatSafely(Throwable thrown, Supplier<String> formatter, int maxChars) {
        try {
            return LogText.truncateText(formatter.get(), maxChars);
        } catch (Throwable _) {
            return thrown.getClass().getName();
        }
    }

    private static <A extends Record, V extends Record> Status encodeResult(
            TransactionFunction<A, V> function, Record arguments, ExecutionContext context, ByteWriter output) {
        Result<V> result =
                function.getBody().execute(context, function.getArgumentType().cast(arguments));
        output.writeByte(ReplyFrame.RESULT);
        output.limitAppendedBytes(Limits.MAX_RESULT_BYTES);
        try {
            function.getResultCodec().encode(result, output);
        } catch (LengthLimitException _) {
            throw createResultLimitError();
        } finally {
            output.removeLimit();
        }
        return result.commitsWrites() ? Status.OK : Status.REJECTED;
    }

    private static HotshardException createResultLimitError() {
        return AccessSet.createLimitError("the result exceeds " + Limits.MAX_RESULT_BYTES + " bytes");
    }
}
