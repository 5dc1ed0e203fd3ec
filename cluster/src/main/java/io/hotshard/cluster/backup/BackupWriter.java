package io.hotshard.cluster.backup;

import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Slice;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one backup of a running cluster. It copies all shards in rounds, and makes the {@link Cut} once all are scanned.
 * The cut comes last, so a replica that fails costs only the copy of its own shard.
 */
public final class BackupWriter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupWriter.class);
    /** Each copy follows its shard's log at least once per round, so that the replica can compact it. */
    private static final long ROUND_NS = 1_000_000_000;
    /** A paced copy follows the log this often. A whole round's entries of all shards would be a burst of I/O. */
    private static final long PACED_LOG_INTERVAL_NS = 20_000_000;

    /**
     * Ends a backup that is too slow for the cluster's writes, whose copies would fail for ever. Failures in quick
     * succession count as one, so that no series of faults reaches this count before the timeout.
     */
    private static final int MAX_FAILURES_PER_SHARD = 10;

    private record Failures(int count, long lastCountedNs) {}

    private final BackupEnvironment environment;
    private final FileSystem files;
    private final long backupId;
    private final BackupOptions options;
    private final Progress progress;
    private final ShardClient client;
    private final SourceSelector sources;
    private final Map<Integer, ShardCopy> copiesByShardId = new ConcurrentSkipListMap<>();
    private final Map<Integer, Failures> failuresByShardId = new ConcurrentHashMap<>();
    private final AtomicLong lastSessionId;
    private final Cut cut;
    private boolean isPaced = true;

    /** files must be empty, and backupId random. */
    public BackupWriter(
            BackupEnvironment environment, FileSystem files, long backupId, BackupOptions options, Progress progress)
            throws IOException {
        this.environment = environment;
        this.files = files;
        this.backupId = backupId;
        this.options = options;
        this.progress = progress;
        this.client = new ShardClient(environment, options.timeoutNs());
        this.sources = new SourceSelector(client);
        this.lastSessionId = new AtomicLong(backupId);
        this.cut = new Cut(environment, client, copiesByShardId.values());
    }

    /** Returns once the cut is made. It includes every transaction that was acknowledged before this call. */
    public void copyShards() throws IOException {
        Set<Integer> shardIds = new TreeSet<>();
        addOwners(shardIds);
        while (true) {
            runRound(shardIds);
            if (!dropAbandonedShards(shardIds)
                    && copiesByShardId.values().stream().allMatch(BackupWriter::isReadyForCut)
                    && cut.advanceCopies()) {
                if (!shardIds.addAll(cut.getRequiredShardIds().stream()
                        .filter(shardId -> !client.isAbandoned(shardId))
                        .toList())) {
                    return;
                }
            }
        }
    }

    /** Writes the remaining files, reads all of them back, and then publishes the manifest. */
    public BackupManifest finishBackup(Map<String, Attachment> attachmentsByName) throws IOException {
        BackupManifest manifest =
                new BackupPublisher(cut.listShards()).writeFiles(files, backupId, attachmentsByName, null);
        new Backup(files, manifest, null, environment).verifyFiles(progress, Slice.ALL);
        manifest.publishFile(
                files,
                copiesByShardId.values().stream()
                        .mapToInt(copy -> copy.getImage().getResultClusterVersion())
                        .reduce(ClusterVersions.V1, Math::max));
        return manifest;
    }

    @Override
    public void close() throws IOException {
        copiesByShardId.values().forEach(copy -> copy.getImage().close());
        environment.runTasks(copiesByShardId.values(), ShardCopy::closeSession);
    }

    private void addOwners(Set<Integer> shardIds) {
        client.getDirectory().getRangeMap().getRanges().forEach(range -> shardIds.add(range.shardId()));
    }

    /** Returns whether shardIds had any. They then also get the shards that have taken over the ranges. */
    private boolean dropAbandonedShards(Set<Integer> shardIds) throws IOException {
        List<Integer> abandonedShardIds =
                shardIds.stream().filter(client::isAbandoned).toList();
        if (abandonedShardIds.isEmpty()) {
            return false;
        }
        addOwners(shardIds);
        for (int shardId : abandonedShardIds) {
            shardIds.remove(shardId);
            sources.endScan(shardId);
            ShardCopy copy = copiesByShardId.remove(shardId);
            if (copy != null) {
                copy.getImage().close();
                ShardImage.deleteFiles(files, shardId);
            }
        }
        return true;
    }

    private void runRound(Set<Integer> shardIds) throws IOException {
        long startNs = environment.getMonotonicNs();
        AtomicLong changeBytes = new AtomicLong();
        environment.runTasks(shardIds, shardId -> {
            ShardCopy copy = getOrStartCopy(shardId);
            if (copy == null) {
                return;
            }
            long startChangeBytes = copy.getImage().getChangeBytes();
            continueScan(copy);
            followLog(copy, startNs + ROUND_NS);
            changeBytes.addAndGet(copy.getImage().getChangeBytes() - startChangeBytes);
        });
        isPaced = changeBytes.get() * 1e9
                > (double) SourceSelector.MAX_QUIET_BYTES_PER_SECOND * (environment.getMonotonicNs() - startNs);
        progress.reportProgress(
                Progress.Step.COPYING,
                sumOverCopies(copy -> copy.getImage().getSizeBytes()),
                (double) sumOverCopies(ShardCopy::getScannedRowCount)
                        / Math.max(1, sumOverCopies(ShardCopy::getExpectedRowCount)));
    }

    /** Returns null once the shard is abandoned. */
    private @Nullable ShardCopy getOrStartCopy(int shardId) throws IOException {
        ShardCopy previous = copiesByShardId.get(shardId);
        if (previous != null && previous.getFailure() == null) {
            return previous;
        }
        if (previous != null) {
            if (countFailure(shardId) > MAX_FAILURES_PER_SHARD) {
                throw new IOException("more than " + MAX_FAILURES_PER_SHARD + " copies of shardId=" + shardId
                        + " have failed; the last: " + previous.getFailure());
            }
            environment.sleepFor(ShardClient.RETRY_DELAY_NS);
        }
        ShardCopy copy = client.<Optional<ShardCopy>>retryUntilTimeout("shardId=" + shardId, () -> {
                    if (client.isAbandoned(shardId)) {
                        return Optional.empty();
                    }
                    int nodeId =
                            sources.selectSource(shardId, previous == null ? Frames.NO_NODE : previous.getNodeId());
                    return Optional.of(new ShardCopy(
                            environment,
                            client,
                            name -> new BatchFile(files, name),
                            shardId,
                            nodeId,
                            lastSessionId.incrementAndGet(),
                            options.chunkBytes()));
                })
                .orElse(null);
        if (copy == null) {
            return null;
        }
        copiesByShardId.put(shardId, copy);
        if (previous != null) {
            LOGGER.warn(
                    "The copy of shardId={} starts again from nodeId={}: {}",
                    shardId,
                    copy.getNodeId(),
                    previous.getFailure());
            previous.getImage().close();
        }
        return copy;
    }

    private int countFailure(int shardId) {
        long intervalNs = options.timeoutNs() / MAX_FAILURES_PER_SHARD;
        return failuresByShardId
                .merge(
                        shardId,
                        new Failures(1, environment.getMonotonicNs()),
                        (earlier, latest) -> latest.lastCountedNs() - earlier.lastCountedNs() < intervalNs
                                ? earlier
                                : new Failures(earlier.count() + 1, latest.lastCountedNs()))
                .count();
    }

    private void continueScan(ShardCopy copy) throws IOException {
        long endNs = environment.getMonotonicNs() + ROUND_NS;
        while (copy.isScanning() && environment.getMonotonicNs() < endNs) {
            long startNs = environment.getMonotonicNs();
            int byteCount = copy.copyScanChunk();
            if (isPaced) {
                copy.copyCommittedLog();
                long resumeNs = startNs + sources.computePacedDurationNs(copy.getNodeId(), byteCount);
                environment.sleepFor(Math.max(0, resumeNs - environment.getMonotonicNs()));
            }
        }
        if (!copy.isScanning()) {
            sources.endScan(copy.getShardId());
        }
    }

    /** Copies the committed entries. A paced copy continues until roundEndNs, unless all scans end before. */
    private void followLog(ShardCopy copy, long roundEndNs) throws IOException {
        copy.copyCommittedLog();
        while (isPaced
                && environment.getMonotonicNs() < roundEndNs
                && copiesByShardId.values().stream().anyMatch(ShardCopy::isScanning)) {
            environment.sleepFor(PACED_LOG_INTERVAL_NS);
            copy.copyCommittedLog();
        }
    }

    private long sumOverCopies(ToLongFunction<ShardCopy> figure) {
        return copiesByShardId.values().stream().mapToLong(figure).sum();
    }

    private static boolean isReadyForCut(ShardCopy copy) {
        return copy.getFailure() == null && copy.getImage().isScanned();
    }
}
