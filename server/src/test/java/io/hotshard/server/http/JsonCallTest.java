package io.hotshard.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Outcome;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.core.EncodedCall;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The monitor of a front end observes the application's code, and not the JSON parser. */
final class JsonCallTest implements Application, FunctionMonitor {
    record Point(double x) {
        Point {
            if (x < 0) {
                throw new InvalidArgumentException("x is negative");
            }
        }
    }

    record PointImport(long id, List<Point> points) {}

    private final TransactionFunction<PointImport, Empty> function = TransactionFunction.define(
                    "importPoints", PointImport.class, Empty.class)
            .homeIn(PartitionKind.define("survey"), PointImport::id)
            .writes((_, _) -> Result.ok());
    private final Catalog catalog = new Catalog(this, 0, this);
    private byte[] json = "{\"id\": 1, \"points\": [{\"x\": 1.5}, {\"x\": 2.5}]}".getBytes(UTF_8);
    private Runnable onBeginExecution = () -> {};
    private boolean isExecuting;
    private boolean isTimingOut;
    private int remainingRetryCount;

    @Override
    public List<Table<?>> getTables() {
        return List.of();
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(function);
    }

    @Override
    public void beginExecution(TransactionFunction<?, ?> executedFunction, Phase phase) {
        isExecuting = true;
        onBeginExecution.run();
    }

    @Override
    public void checkLimits() {
        if (isExecuting && isTimingOut) {
            throw new IllegalStateException("the execution has exceeded its CPU time");
        }
    }

    @Override
    public boolean permitsRetry(TransactionFunction<?, ?> executedFunction) {
        return isExecuting && isTimingOut && remainingRetryCount-- > 0;
    }

    @Override
    public boolean endExecution() {
        isExecuting = false;
        return false;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsNoJsonDuringTheExecution(boolean isOtherVersion) {
        onBeginExecution = () -> Arrays.fill(json, (byte) '!');

        EncodedCall call = isOtherVersion
                ? createCall().tryEncodeWrite(catalog)
                : createCall().encodeCall(catalog);

        PointImport expected = new PointImport(1, List.of(new Point(1.5), new Point(2.5)));
        assertNotNull(call);
        assertTrue(call.matchesCall(EncodedCall.encodeCall(function, expected)));
    }

    /** Only a constructor that throws during the execution has its failure attributed to the timeout. */
    @Test
    void permitsRetryAfterTheFirstTimeoutsOfAConstructor() {
        json = "{\"id\": 1, \"points\": [{\"x\": 1}, {\"x\": -1}]}".getBytes(UTF_8);
        isTimingOut = true;
        remainingRetryCount = 1;
        assertFailure(ErrorCode.OVERLOADED, Outcome.UNKNOWN);
        assertFailure(ErrorCode.INVALID_ARGUMENT, Outcome.UNKNOWN);

        isTimingOut = false;
        assertEquals("points[1]: x is negative", assertFailure(ErrorCode.INVALID_ARGUMENT, Outcome.NOT_APPLIED));
    }

    /** Returns the error's message. */
    private String assertFailure(ErrorCode expectedCode, Outcome expectedOutcome) {
        HotshardException error =
                assertThrows(HotshardException.class, () -> createCall().encodeCall(catalog));
        assertEquals(expectedCode, error.getErrorCode());
        assertEquals(expectedOutcome, error.getOutcome());
        return error.getMessage();
    }

    private JsonCall createCall() {
        return new JsonCall(function.getName(), List.of(), json);
    }
}
