package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.HotshardException;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A value that repeats one object is small in the heap, and its encoding must stop at the limit. */
final class OversizedEncodingTest {
    enum Action {
        RETURN_RESULT,
        PUT_ROW,
        PUT_CACHED_ROW,
        SCHEDULE_CALL,
        THROW_EXCEPTION,
        CATCH_AND_PUT_SMALL_ROW,
        UPDATE_SMALL_ROW
    }

    record Request(long id, Action action, List<byte[]> parts) {}

    record Document(@PartitionId long id, List<byte[]> parts) {}

    private static final int PART_BYTES = 50_000;
    private static final int PART_COUNT = 4_000;
    private static final long MAX_ALLOCATED_BYTES = 50 << 20;
    private static final List<byte[]> LARGE_PARTS = Collections.nCopies(PART_COUNT, new byte[PART_BYTES]);
    private static final Document SMALL_DOCUMENT = new Document(1, List.of());
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private static final PartitionKind KIND = PartitionKind.define("document");
    private static final Table<Document> DOCUMENTS = Table.define(1, "documents", KIND, Document.class);
    private static final TransactionFunction<Request, Document> RUN = TransactionFunction.define(
                    "run", Request.class, Document.class)
            .homeIn(KIND, Request::id)
            .writes(OversizedEncodingTest::runAction);

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new Catalog(new CatalogUpdateTest.Version(List.of(DOCUMENTS), List.of(RUN)), 0, FunctionMonitor.NONE),
            ClusterOptions.createUnreplicated(1));

    @ParameterizedTest
    @EnumSource(to = "THROW_EXCEPTION")
    void failsWithoutEncodingTheWholeValue(Action action) {
        for (int count = 0; count < (action == Action.PUT_CACHED_ROW ? 300 : 1); count++) {
            executeAction(Action.UPDATE_SMALL_ROW);
        }
        long initialBytes = THREADS.getCurrentThreadAllocatedBytes();

        HotshardException error = executeAction(action).error();

        long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - initialBytes;
        assertTrue(allocatedBytes < MAX_ALLOCATED_BYTES, "allocatedBytes=" + allocatedBytes);
        assertEquals(
                action == Action.THROW_EXCEPTION ? ErrorCode.FUNCTION_FAILED : ErrorCode.TOO_LARGE,
                error.getErrorCode());
        assertEquals(
                Result.ok(SMALL_DOCUMENT),
                executeAction(Action.UPDATE_SMALL_ROW).requireResult());
    }

    @Test
    void commitsLaterWritesOfFunctionThatCatchesTheError() {
        executeAction(Action.CATCH_AND_PUT_SMALL_ROW);

        assertEquals(List.of(SMALL_DOCUMENT), cluster.getRequests().exportTable(DOCUMENTS));
    }

    private CallOutcome<Document> executeAction(Action action) {
        return cluster.getRequests()
                .submitCall(
                        RUN,
                        new Request(1, action, List.of()),
                        cluster.getRequests().createRequestId(RUN))
                .get();
    }

    private static Result<Document> runAction(TransactionContext context, Request request) {
        Document largeDocument = new Document(1, LARGE_PARTS);
        switch (request.action()) {
            case RETURN_RESULT -> {
                return Result.ok(largeDocument);
            }
            case PUT_ROW, PUT_CACHED_ROW -> context.put(DOCUMENTS, largeDocument);
            case SCHEDULE_CALL ->
                context.schedule(context.getTimeMs(), RUN, new Request(1, Action.UPDATE_SMALL_ROW, LARGE_PARTS));
            case THROW_EXCEPTION -> {
                String message = "x".repeat(PART_BYTES);
                IllegalStateException failure = new IllegalStateException(message);
                for (int count = 0; count < PART_COUNT; count++) {
                    failure.addSuppressed(new IllegalStateException(message));
                }
                throw failure;
            }
            case CATCH_AND_PUT_SMALL_ROW -> {
                assertThrows(HotshardException.class, () -> context.put(DOCUMENTS, largeDocument));
                context.put(DOCUMENTS, SMALL_DOCUMENT);
            }
            case UPDATE_SMALL_ROW -> {
                for (int count = 0; count < 100; count++) {
                    var _ = context.get(DOCUMENTS, 1);
                }
                context.put(DOCUMENTS, SMALL_DOCUMENT);
            }
        }
        return Result.ok(SMALL_DOCUMENT);
    }
}
