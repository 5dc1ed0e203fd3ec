package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.CatalogUpdateTest.Version;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The buffers and caches that large calls leave to the leaders of one node must fit in its heap budget together. */
final class IdleLeaderMemoryTest {
    record Document(@PartitionId long ownerId, @Key long key, byte[] content) {}

    record Request(long ownerId, int rowCount, int resultBytes) {}

    record Reply(byte[] content) {}

    private static final int SHARD_COUNT = 32;
    private static final long HEAP_BYTES = 12 << 20;
    private static final PartitionKind OWNER = PartitionKind.define("owner");
    private static final Table<Document> DOCUMENTS = Table.define(1, "documents", OWNER, Document.class);
    private static final TransactionFunction<Request, Reply> READ = TransactionFunction.define(
                    "read", Request.class, Reply.class)
            .homeIn(OWNER, Request::ownerId)
            .reads((_, request) -> Result.ok(new Reply(new byte[request.resultBytes()])));

    /** It deletes its rows again, since the simulated disks are on the heap too. */
    private static final TransactionFunction<Request, Reply> WRITE = TransactionFunction.define(
                    "write", Request.class, Reply.class)
            .homeIn(OWNER, Request::ownerId)
            .writes((context, request) -> {
                for (int key = 0; key < request.rowCount(); key++) {
                    context.put(DOCUMENTS, new Document(request.ownerId(), key, new byte[60_000]));
                }
                for (int key = 0; key < request.rowCount(); key++) {
                    context.delete(DOCUMENTS, request.ownerId(), key);
                }
                return Result.ok(new Reply(new byte[0]));
            });

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new Version(List.of(DOCUMENTS), List.of(READ, WRITE)),
            new ClusterOptions(
                            1,
                            SHARD_COUNT,
                            1,
                            1,
                            1,
                            1,
                            ClusterOptions.createUnreplicated(1).shardOptions())
                    .withHeapBytes(HEAP_BYTES));

    @ParameterizedTest(name = "rowCount={0}, resultBytes={1}")
    @CsvSource({"0,400000", "0,1000000", "15,0", "60,0"})
    void releasesBuffersOfLargeCalls(int rowCount, int resultBytes) {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        long baselineBytes = measureLiveBytesAfterCalls(Math.min(1, rowCount), 0);

        long retainedBytes = measureLiveBytesAfterCalls(rowCount, resultBytes) - baselineBytes;

        assertTrue(retainedBytes < HEAP_BYTES, "retainedBytes=" + retainedBytes);
    }

    private long measureLiveBytesAfterCalls(int rowCount, int resultBytes) {
        for (long ownerId = 0; ownerId < 3 * SHARD_COUNT; ownerId++) {
            Result<Reply> result = cluster.getRequests()
                    .executeRequest(rowCount == 0 ? READ : WRITE, new Request(ownerId, rowCount, resultBytes))
                    .requireResult();
            assertEquals(resultBytes, result.getValue().content().length);
        }
        cluster.runFor(1000);
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
