package io.hotshard.server.limits;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Limits;
import io.hotshard.api.RequestId;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.limits.LimitsApplication.Filler;
import io.hotshard.server.limits.LimitsApplication.Receipt;
import io.hotshard.server.limits.LimitsApplication.Reply;
import io.hotshard.server.limits.LimitsApplication.Request;
import io.hotshard.server.limits.LimitsApplication.SharedDocument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Sends bursts of all functions of {@link LimitsApplication}, repeats each call until it succeeds, and audits the rows. */
final class LimitsWorkload implements AutoCloseable {
    private static final int OWNER_COUNT = 24;
    private static final int READS_PER_WRITE = 4;
    private static final int EXPORT_COUNT = 4;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final List<Filler> PADDING =
            Collections.nCopies(Limits.MAX_ARGUMENT_BYTES - LimitsApplication.OVERHEAD_BYTES, new Filler(true));

    private final HotshardClient client;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicLong lastCallNumber = new AtomicLong();
    private final Set<Receipt> expectedReceipts = ConcurrentHashMap.newKeySet();
    private final Map<Long, Long> expectedVersionsBySharedId = new ConcurrentHashMap<>();
    private volatile String lastError = "none";

    LimitsWorkload(HotshardClient client) {
        this.client = client;
    }

    List<Future<?>> startBurst() {
        List<Future<?>> tasks = new ArrayList<>();
        for (long ownerId = 1; ownerId <= OWNER_COUNT; ownerId++) {
            for (TransactionFunction<Request, Reply> function : LimitsApplication.FUNCTIONS) {
                for (int count = function.isReadOnly() ? READS_PER_WRITE : 1; count > 0; count--) {
                    Request request = new Request(ownerId, lastCallNumber.incrementAndGet(), PADDING);
                    tasks.add(executor.submit(() -> executeRequest(function, request)));
                }
            }
        }
        for (int index = 0; index < EXPORT_COUNT; index++) {
            Table<?> table = index % 2 == 0 ? LimitsApplication.DOCUMENTS : LimitsApplication.SHARED_DOCUMENTS;
            tasks.add(executor.submit(() -> exportRows(table).size()));
        }
        return tasks;
    }

    String getLastError() {
        return lastError;
    }

    /** Waits for the scheduled calls, whose receipts are the only ones that may be late. */
    Future<?> startAudit() {
        return executor.submit(() -> {
            Set<Receipt> receipts = Set.copyOf(exportRows(LimitsApplication.RECEIPTS));
            while (!receipts.equals(expectedReceipts)) {
                assertTrue(expectedReceipts.containsAll(receipts), "a call has executed twice, or despite its error");
                lastError = (expectedReceipts.size() - receipts.size()) + " receipts are missing";
                Thread.sleep(RETRY_DELAY);
                receipts = Set.copyOf(exportRows(LimitsApplication.RECEIPTS));
            }
            assertEquals(
                    expectedVersionsBySharedId,
                    exportRows(LimitsApplication.SHARED_DOCUMENTS).stream()
                            .collect(Collectors.toMap(SharedDocument::ownerId, SharedDocument::version)));
            return receipts;
        });
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private Reply executeRequest(TransactionFunction<Request, Reply> function, Request request)
            throws InterruptedException {
        Reply reply = callUntilSuccess(function, request);
        assertTrue(reply.isConsistent(), function + " saw a part of a write, with ownerId=" + request.ownerId());
        if (!function.isReadOnly()) {
            expectedReceipts.add(new Receipt(request.ownerId(), request.callNumber(), 1));
        }
        if (function == LimitsApplication.UPDATE_SHARED_DOCUMENTS) {
            for (int index = 0; index < Limits.MAX_LENDABLE_ROWS; index++) {
                expectedVersionsBySharedId.merge(
                        LimitsApplication.getSharedId(request.ownerId(), index), 1L, Long::sum);
            }
        }
        return reply;
    }

    private Reply callUntilSuccess(TransactionFunction<Request, Reply> function, Request request)
            throws InterruptedException {
        RequestId requestId = RequestId.generate();
        while (true) {
            try {
                return client.call(function, request, requestId).getValue();
            } catch (HotshardException error) {
                if (isCpuLimit(error)) {
                    requestId = RequestId.generate();
                } else if (!error.getErrorCode().isRetryable()) {
                    throw error;
                }
                waitAfterError(function.getName(), error);
            }
        }
    }

    /** These calls come close to the CPU limit too, so on a slow machine they exceed it, and take no effect. */
    private static boolean isCpuLimit(HotshardException error) {
        return error.getErrorCode() == ErrorCode.FUNCTION_FAILED
                && error.getMessage().contains("ms of CPU time");
    }

    private <R extends Record> List<R> exportRows(Table<R> table) throws InterruptedException {
        while (true) {
            try {
                List<R> rows = new ArrayList<>();
                client.exportTable(table, rows::add);
                return rows;
            } catch (HotshardException error) {
                if (!error.getErrorCode().isRetryable()) {
                    throw error;
                }
                waitAfterError("export", error);
            }
        }
    }

    private void waitAfterError(String operation, HotshardException error) throws InterruptedException {
        lastError = operation + ": " + error;
        Thread.sleep(RETRY_DELAY);
    }
}
