package io.hotshard.testkit;

import static io.hotshard.testkit.LargeEntryApplication.DELETE_DOCUMENTS;
import static io.hotshard.testkit.LargeEntryApplication.DOCUMENTS;
import static io.hotshard.testkit.LargeEntryApplication.MESSAGES;
import static io.hotshard.testkit.LargeEntryApplication.PUT_DOCUMENTS;
import static io.hotshard.testkit.LargeEntryApplication.SAVE_MAIL;
import static io.hotshard.testkit.LargeEntryApplication.USER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.cluster.ChangeRetention;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.testkit.LargeEntryApplication.Mail;
import io.hotshard.testkit.LargeEntryApplication.Range;
import io.hotshard.testkit.LargeEntryApplication.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Three shards on three nodes that run {@link LargeEntryApplication}, and the rows that its acknowledged calls imply. */
final class LargeEntryCluster implements AutoCloseable {
    static final long SENDER_ID = 0;
    static final int TIMEOUT_MS = 60_000;

    private static final int ROWS_PER_PUT = 4_096;
    private static final int MAX_ATTEMPT_COUNT = 20;

    private record MessageKey(long userId, long messageId) {}

    final SimulatedCluster cluster;

    private final List<Runnable> pendingCalls = new ArrayList<>();
    private final Map<Long, Mail> mailsByTransactionId = new TreeMap<>();
    private int documentCount;

    LargeEntryCluster(long seed, int replicaCount, int clusterVersion) {
        ShardOptions shardOptions = ShardOptions.createDefault(EventQueue.START_WALL_TIME_MS, 1L << 30)
                .withChangeRetention(ChangeRetention.DEFAULT);
        cluster = new SimulatedCluster(
                seed,
                new Catalog(new LargeEntryApplication()),
                new ClusterOptions(3, 3, replicaCount, 1, 0.2, 0.2, shardOptions),
                clusterVersion);
        cluster.waitUntilHealthy(TIMEOUT_MS);
    }

    SimulatedShard getDocumentShard() {
        return cluster.getShard(cluster.getDirectory().findShardId(PUT_DOCUMENTS.hashHomePartition(new Range(0, 0))));
    }

    /** Returns users on other shards than that of SENDER_ID. */
    List<Long> listRecipientIds(int userCount) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> findShardId(id) != findShardId(SENDER_ID))
                .limit(userCount)
                .boxed()
                .toList();
    }

    void putDocuments(int rowCount) {
        for (int index = 0; index < rowCount; index += ROWS_PER_PUT) {
            cluster.getRequests()
                    .executeRequest(PUT_DOCUMENTS, new Range(index, Math.min(ROWS_PER_PUT, rowCount - index)));
        }
        documentCount = rowCount;
    }

    /** The rows must exist. */
    void submitDeletion(Range range) {
        Supplier<Receipt> result = submitRequest(DELETE_DOCUMENTS, range);
        pendingCalls.add(() -> {
            var _ = result.get();
            documentCount -= range.rowCount();
        });
    }

    /** The mails of one draftNumber must have the same rows. */
    void submitMail(Mail mail) {
        Supplier<Receipt> result = submitRequest(SAVE_MAIL, mail);
        pendingCalls.add(() -> mailsByTransactionId.put(result.get().transactionId(), mail));
    }

    /** Retries each submitted call until it has committed. */
    void awaitCalls() {
        pendingCalls.forEach(Runnable::run);
        pendingCalls.clear();
    }

    void checkConvergence() {
        awaitCalls();
        cluster.waitUntilIdle(TIMEOUT_MS);
        cluster.getShards().forEach(SimulatedShard::checkEqualRows);
        checkRows(cluster.getRequests()::exportTable);
    }

    void checkRows(BackupContent.TableExporter exporter) {
        assertEquals(documentCount, exporter.exportTable(DOCUMENTS).size());
        assertEquals(
                computeBodyBytes(),
                exporter.exportTable(MESSAGES).stream()
                        .collect(Collectors.toMap(
                                row -> new MessageKey(row.userId(), row.messageId()), row -> row.body().length)));
    }

    @Override
    public void close() {
        cluster.close();
    }

    private Map<MessageKey, Integer> computeBodyBytes() {
        Map<MessageKey, Integer> bodyBytesByKey = new HashMap<>();
        Map<Long, Long> firstIdsByDraftNumber = new HashMap<>();
        mailsByTransactionId.forEach((transactionId, mail) -> {
            long firstId = firstIdsByDraftNumber.computeIfAbsent(mail.draftNumber(), _ -> transactionId);
            for (long recipientId : mail.recipientIds()) {
                for (int partIndex = 0; partIndex < mail.partCount(); partIndex++) {
                    long messageId = LargeEntryApplication.getMessageId(firstId, partIndex);
                    bodyBytesByKey.put(new MessageKey(recipientId, messageId), mail.bodyBytes());
                }
            }
        });
        return bodyBytesByKey;
    }

    private <A extends Record> Supplier<Receipt> submitRequest(TransactionFunction<A, Receipt> function, A arguments) {
        Requests requests = cluster.getRequests();
        RequestId requestId = requests.createRequestId(function);
        Supplier<CallOutcome<Receipt>> firstAttempt = requests.submitCall(function, arguments, requestId);
        return () -> {
            CallOutcome<Receipt> outcome = firstAttempt.get();
            for (int attemptCount = 1; outcome.error() != null; attemptCount++) {
                assertTrue(
                        outcome.error().getErrorCode().isRetryable() && attemptCount < MAX_ATTEMPT_COUNT,
                        outcome.error().toString());
                outcome = requests.submitCall(function, arguments, requestId).get();
            }
            return outcome.requireResult().getValue();
        };
    }

    private int findShardId(long userId) {
        return cluster.getDirectory().findShardId(USER.hashPartition(userId));
    }
}
