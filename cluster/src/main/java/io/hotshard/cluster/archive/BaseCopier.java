package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.BatchOutput;
import io.hotshard.cluster.backup.ShardClient;
import io.hotshard.cluster.backup.ShardCopy;
import io.hotshard.cluster.backup.SourceSelector;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RateLimitedLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the bases that a worker requests. One thread calls {@link #advanceCopies}, and another the other methods. */
final class BaseCopier implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseCopier.class);
    private static final int MAX_CONCURRENT_COPIES = 32;
    private static final int MAX_STORE_FAILURE_COUNT = 3;

    /**
     * A shard's need for a base. A failed copy ends it, since it keeps the worker from deleting later objects.
     *
     * @param startSequence that of the worker's next object
     * @param checkpointSequence that of the worker's last checkpoint
     * @param logBytes the chain's size, or 0
     */
    record Request(int shardId, long startSequence, long checkpointSequence, long logBytes) {}

    /** The copies of one request that have failed in the store. */
    private record StoreFailures(long firstTimeNs, int failureCount) {}

    private final BackupEnvironment environment;
    private final ShardClient client;
    private final SourceSelector sources;
    private final ArchiveStream stream;
    private final ArchiveOptions options;
    private final AtomicLong lastCopyId;
    private final RateLimitedLog failureLog = new RateLimitedLog(LOGGER::warn, "A base starts again");
    private final Map<Integer, Request> requestsByShardId = new ConcurrentSkipListMap<>();
    private final Map<Integer, BaseCopy> copiesByShardId = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> failedNodeIdsByShardId = new ConcurrentHashMap<>();
    private final Map<Integer, BaseCopy.Result> resultsByShardId = new ConcurrentHashMap<>();
    private final Map<Integer, String> directoriesByShardId = new ConcurrentHashMap<>();
    private final Map<Integer, StoreFailures> storeFailuresByShardId = new ConcurrentHashMap<>();

    /** workerId must be random. */
    BaseCopier(
            BackupEnvironment environment,
            ShardClient client,
            ArchiveStream stream,
            ArchiveOptions options,
            long workerId) {
        this.environment = environment;
        this.client = client;
        this.sources = new SourceSelector(client);
        this.stream = stream;
        this.options = options;
        this.lastCopyId = new AtomicLong(workerId);
    }

    /** Has no effect if the shard has a request. */
    void requestBase(Request request) {
        requestsByShardId.putIfAbsent(request.shardId(), request);
    }

    List<Request> listRequests() {
        return List.copyOf(requestsByShardId.values());
    }

    BaseCopy.@Nullable Result findResult(int shardId) {
        return resultsByShardId.get(shardId);
    }

    /** Ends a request that has a result, or whose shard has no replicas. */
    synchronized void endRequest(int shardId) {
        requestsByShardId.remove(shardId);
        resultsByShardId.remove(shardId);
        storeFailuresByShardId.remove(shardId);
    }

    /** Works for about a second, and returns whether a scan can continue at once. */
    boolean advanceCopies(boolean isPaced) throws IOException {
        for (int shardId : List.copyOf(copiesByShardId.keySet())) {
            if (!requestsByShardId.containsKey(shardId)) {
                closeCopy(shardId);
            }
        }
        AtomicBoolean canContinue = new AtomicBoolean();
        environment.runTasks(selectRequests(), request -> {
            int shardId = request.shardId();
            try {
                BaseCopy copy =
                        copiesByShardId.containsKey(shardId) ? copiesByShardId.get(shardId) : startCopy(request);
                failedNodeIdsByShardId.put(shardId, copy.getNodeId());
                BaseCopy.Result result = copy.advanceCopy(isPaced);
                if (result != null) {
                    failedNodeIdsByShardId.remove(shardId);
                    directoriesByShardId.remove(shardId);
                    closeCopy(shardId);
                    addResult(request, result);
                }
                canContinue.compareAndSet(false, result != null || copy.isScanning());
            } catch (IOException e) {
                // Throws if the worker is stopping.
                environment.sleepFor(0);
                failureLog.logWarning(environment.getMonotonicNs(), () -> "shardId=" + shardId + ": " + e.getMessage());
                closeCopy(shardId);
                requestsByShardId.remove(shardId, request);
                if (e instanceof BaseOutput.StoreException) {
                    recordStoreFailure(shardId, e);
                }
            }
        });
        return canContinue.get();
    }

    @Override
    public void close() {
        copiesByShardId.values().forEach(BaseCopy::discardImage);
    }

    private synchronized List<Request> selectRequests() {
        return requestsByShardId.values().stream()
                .filter(request -> !resultsByShardId.containsKey(request.shardId()))
                .sorted(Comparator.comparing((Request request) -> !copiesByShardId.containsKey(request.shardId()))
                        .thenComparing(request -> failedNodeIdsByShardId.containsKey(request.shardId()))
                        .thenComparingLong(Request::logBytes))
                .limit(MAX_CONCURRENT_COPIES)
                .toList();
    }

    private synchronized void addResult(Request request, BaseCopy.Result result) {
        if (request.equals(requestsByShardId.get(request.shardId()))) {
            resultsByShardId.put(request.shardId(), result);
        }
    }

    private BaseCopy startCopy(Request request) throws IOException {
        int shardId = request.shardId();
        int nodeId =
                sources.selectSource(shardId, failedNodeIdsByShardId.computeIfAbsent(shardId, _ -> Frames.NO_NODE));
        long copyId = lastCopyId.incrementAndGet();
        String directory = stream.getBaseDirectory(request.startSequence(), copyId);
        List<BaseOutput> createdOutputs = new ArrayList<>();
        BatchOutput.Factory outputs = name -> {
            createdOutputs.add(new BaseOutput(stream.objects(), directory + "/" + name, options.baseObjectBytes()));
            return createdOutputs.getLast();
        };
        int chunkBytes = Math.min(options.backup().chunkBytes(), BackupOptions.DEFAULT.chunkBytes());
        BaseCopy copy = new BaseCopy(
                environment,
                client,
                sources,
                shardId,
                new ShardCopy(environment, client, outputs, shardId, nodeId, copyId, chunkBytes),
                createdOutputs);
        copiesByShardId.put(shardId, copy);
        directoriesByShardId.put(shardId, directory);
        return copy;
    }

    private void recordStoreFailure(int shardId, IOException failure) throws StalledWorkerException {
        long nowNs = environment.getMonotonicNs();
        StoreFailures failures = storeFailuresByShardId.merge(
                shardId,
                new StoreFailures(nowNs, 1),
                (earlier, _) -> new StoreFailures(earlier.firstTimeNs(), earlier.failureCount() + 1));
        if (failures.failureCount() > MAX_STORE_FAILURE_COUNT
                && nowNs - failures.firstTimeNs() >= options.backup().timeoutNs()) {
            throw new StalledWorkerException(
                    "the store has refused failureCount=" + failures.failureCount() + " bases of shardId=" + shardId,
                    failure);
        }
    }

    /** Deletes the objects of an unfinished copy, whose repetitions would otherwise fill the store. */
    private void closeCopy(int shardId) {
        BaseCopy copy = copiesByShardId.remove(shardId);
        if (copy != null) {
            copy.closeCopy();
        }
        String directory = directoriesByShardId.remove(shardId);
        try {
            if (directory != null) {
                stream.deleteDirectory(directory, environment);
            }
        } catch (IOException e) {
            LOGGER.debug("directory={} stays until the shard has a base: {}", directory, e.getMessage());
        }
    }
}
