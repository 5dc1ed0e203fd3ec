package io.hotshard.cluster.backup;

import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.cluster.backup.BackupMessage.BeginRestore;
import io.hotshard.cluster.backup.BackupMessage.CancelRestore;
import io.hotshard.cluster.backup.BackupMessage.CompleteSource;
import io.hotshard.cluster.backup.BackupMessage.FinishRestore;
import io.hotshard.cluster.backup.BackupMessage.GetRestoreStatus;
import io.hotshard.cluster.backup.BackupMessage.LeaderRequest;
import io.hotshard.cluster.backup.BackupMessage.MoveRange;
import io.hotshard.cluster.backup.BackupMessage.PinRanges;
import io.hotshard.cluster.backup.BackupMessage.RestoreReply;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.engine.batch.IdEpochs;
import io.hotshard.engine.move.RestoreStatus;
import io.hotshard.engine.move.RestoreStatus.Phase;
import io.hotshard.engine.request.ResultVersionDetector;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.Slice;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Loads a backup into an empty cluster in three phases: all shards stop serving, all load their ranges, and all resume.
 * Before they load, they take the ranges of the {@link RestoreLayout} if that applies. The shards log their progress, so a restore that was interrupted in any phase can be repeated.
 */
public final class Restorer {
    private static final class AlreadyLoadedException extends IOException {
        AlreadyLoadedException() {
            super("another restore command has already loaded the cluster");
        }
    }

    /** The first slice can have to create shards, and to deploy the application. */
    private static final int PREPARATION_TIMEOUT_FACTOR = 10;

    private static final long PREPARATION_POLL_INTERVAL_NS = 200_000_000;

    private final BackupEnvironment environment;
    private final Backup backup;
    private final BackupOptions options;
    private final ShardClient client;
    private final RestoreLayout layout;
    private Map<Integer, RestoreStatus> statusesByShardId = Map.of();
    private RestoreId restoreId;
    private boolean hasCheckedVersion;

    public Restorer(BackupEnvironment environment, Backup backup, BackupOptions options) throws IOException {
        long lastId = backup.getManifest().counters().lastId();
        if (!IdEpochs.canRestoreAfter(lastId)) {
            throw new IOException("the backup has idEpoch=" + IdEpochs.getEpoch(lastId)
                    + ", so a restore would overflow the transaction IDs; export its tables instead");
        }
        this.environment = environment;
        this.backup = backup;
        this.restoreId = new RestoreId(backup.getManifest().backupId(), true);
        this.options = options;
        this.client = new ShardClient(environment, options.timeoutNs());
        this.layout = new RestoreLayout(backup.getManifest());
    }

    /** Returns whether no shard has data, or has begun to load any, so that a restore can still bring another application. */
    public static boolean isClusterEmpty(BackupEnvironment environment, BackupOptions options) throws IOException {
        return askAllShards(environment, new ShardClient(environment, options.timeoutNs()), new GetRestoreStatus())
                .values()
                .stream()
                .allMatch(status -> status.phase() != Phase.HAS_DATA && !status.hasChunks());
    }

    /** Returns whether every shard has finished a restore of this backup. */
    public boolean isRestored() throws IOException {
        askAllShards(new GetRestoreStatus());
        return hasShardInPhase(Phase.RESTORED) && !hasShardInPhase(Phase.LOADING);
    }

    /** Throws if any shard has resumed, which a concurrent restore can have caused since this one began. */
    public void requireUnfinishedRestore() throws IOException {
        askAllShards(new GetRestoreStatus());
        if (hasShardInPhase(Phase.RESTORED)) {
            throw new AlreadyLoadedException();
        }
    }

    /**
     * Creates the backup's shards that the cluster lacks, unless it has data or has begun a restore. isolations are the
     * entries of an {@link IsolationList}.
     */
    public void createShards(List<String> isolations, Consumer<String> progress) throws IOException {
        requireReadableResults(Slice.ALL);
        askAllShards(new GetRestoreStatus());
        if (statusesByShardId.values().stream().allMatch(status -> status.phase() == Phase.EMPTY)) {
            new ShardProvisioner(
                            environment, layout, backup.getManifest().getSizeBytes(), options.timeoutNs(), progress)
                    .createShards(IsolationList.parseEntries(isolations));
            client.refreshState();
        }
    }

    /** Returns whether slice has nothing to do. Other slices can then finish the restore before it starts. */
    public boolean isEmptySlice(Slice slice) {
        return slice.index() > 0 && backup.getManifest().listShards(slice).isEmpty();
    }

    /** Runs preparation once the cluster is known to be empty and serves nothing, and before any data is loaded. */
    public void restoreCluster(TaskRunner.Task<Backup> preparation, Progress progress) throws IOException {
        restoreSlice(Slice.ALL, preparation, progress);
    }

    /**
     * Loads the backup's shards of slice. Slice 0 prepares the cluster as {@link #restoreCluster} does, and the others wait
     * for that. Returns the backup's shards that other slices have yet to load. If there are none, the cluster serves.
     * Throws if the restore had finished before this call, since the cluster can have other data by now.
     */
    public List<Integer> restoreSlice(Slice slice, TaskRunner.Task<Backup> preparation, Progress progress)
            throws IOException {
        if (isRestored()) {
            throw new IOException("the cluster is not empty: it already has the data of this backup");
        }
        requireReadableResults(slice.index() == 0 ? Slice.ALL : slice);
        if (slice.index() > 0) {
            waitForPreparation(slice);
        }
        // A shard resumes only after all have been loaded.
        boolean needsLoading = !hasShardInPhase(Phase.RESTORED) && beginRestore(progress);
        try {
            if (needsLoading && slice.index() == 0) {
                preparation.run(backup);
            }
            List<Integer> pendingShardIds = needsLoading ? loadShards(slice, progress) : List.of();
            if (pendingShardIds.isEmpty()) {
                finishRestore();
            }
            return pendingShardIds;
        } catch (AlreadyLoadedException e) {
            throw e;
        } catch (IOException e) {
            throw new IOException(e.getMessage() + "\nThe cluster stays unavailable until you repeat the restore.", e);
        }
    }

    /** Reads the results themselves, since a command of release 0.4.0 does not mark those of a later cluster version. */
    private void requireReadableResults(Slice slice) throws IOException {
        if (hasCheckedVersion) {
            return;
        }
        int clusterVersion = client.retryUntilTimeout("the cluster", environment::fetchClusterVersion);
        if (clusterVersion < ClusterVersions.V3) {
            environment.runTasks(backup.getManifest().listShards(slice), shard -> {
                TaskRunner.Task<byte[]> check = batch -> {
                    int resultVersion = ResultVersionDetector.detectVersion(batch);
                    if (resultVersion > clusterVersion) {
                        throw new IOException("the backup has request results of clusterVersion=" + resultVersion
                                + ", but the cluster has clusterVersion=" + clusterVersion
                                + "; upgrade its nodes, and run 'hotshard upgrade finalize' first");
                    }
                };
                backup.readScan(shard, check);
                backup.readChanges(shard, check);
            });
        }
        hasCheckedVersion = true;
    }

    /** Only a process that has prepared the cluster pins the first ranges. */
    private void waitForPreparation(Slice slice) throws IOException {
        new ShardClient(environment, PREPARATION_TIMEOUT_FACTOR * options.timeoutNs())
                .retryUntilTimeout("the cluster", () -> {
                    client.refreshState();
                    askAllShards(new GetRestoreStatus());
                    if (statusesByShardId.values().stream()
                            .noneMatch(status -> status.hasChunks() || status.phase() == Phase.HAS_DATA)) {
                        environment.sleepFor(PREPARATION_POLL_INTERVAL_NS);
                        throw new IOException("slice 0/" + slice.count() + " has yet to prepare it");
                    }
                    return slice;
                });
        // Slice 0 can have added shards since the last attempt's state.
        client.refreshState();
    }

    /** Returns the backup's shards that no process has completed. */
    private List<Integer> loadShards(Slice slice, Progress progress) throws IOException {
        RangeMap owners = pinRanges();
        if (hasShardInPhase(Phase.RESTORED)) {
            return List.of();
        }
        BackupManifest manifest = backup.getManifest();
        List<Integer> ownerShardIds =
                owners.getRanges().stream().map(ShardRange::shardId).distinct().toList();
        List<ShardFiles> pendingSources = listPendingSources(ownerShardIds);
        LongConsumer counter = progress.createCounter(Progress.Step.LOADING, manifest.getShardBytes(slice));
        environment.runTasks(manifest.listShards(slice), shard -> {
            if (pendingSources.contains(shard)) {
                new RestoreStream(client, backup, restoreId, shard, owners, options.chunkBytes()).loadShard(counter);
                for (int shardId : ownerShardIds) {
                    client.askLeader(
                            shardId, new CompleteSource(restoreId.getValue(), shard.shardId()), RestoreReply.class);
                }
            } else {
                counter.accept(manifest.getShardBytes(shard));
            }
        });
        askAllShards(new GetRestoreStatus());
        List<Integer> pendingShardIds = hasShardInPhase(Phase.RESTORED)
                ? List.of()
                : listPendingSources(ownerShardIds).stream()
                        .map(ShardFiles::shardId)
                        .toList();
        if (pendingShardIds.stream().anyMatch(slice::containsShard)) {
            throw new IOException("a shard has lost what it had loaded from the backup's shardIds=" + pendingShardIds);
        }
        return pendingShardIds;
    }

    /** Each owner logs the completion of a source itself, so one that loses its files is loaded again. */
    private List<ShardFiles> listPendingSources(List<Integer> ownerShardIds) {
        return backup.getManifest().shards().stream()
                .filter(source -> !ownerShardIds.stream()
                        .map(statusesByShardId::get)
                        .allMatch(status -> status != null
                                && status.completedSourceShardIds().contains(source.shardId())))
                .toList();
    }

    /** Another command can have begun the restore on a shard that was created since this one read the directory. */
    private void finishRestore() throws IOException {
        BackupManifest manifest = backup.getManifest();
        FinishRestore request = new FinishRestore(
                restoreId.getValue(), manifest.counters(), manifest.timeBounds(), manifest.getLastScheduledCallId());
        int askedShardCount;
        do {
            askedShardCount = client.getDirectory().getShardCount();
            askAllShards(request);
            client.refreshState();
        } while (client.getDirectory().getShardCount() > askedShardCount);
    }

    /** Returns the ranges of the loading shards, once no concurrent restore can move them any more. */
    private RangeMap pinRanges() throws IOException {
        return client.retryUntilTimeout("the cluster", () -> {
            client.refreshState();
            askAllShards(new PinRanges(restoreId.getValue()));
            RangeMap ranges = collectLoadingRanges();
            boolean isPinned = ranges.getRangesOfShard(Frames.NO_SHARD).isEmpty()
                    && statusesByShardId.values().stream()
                            .allMatch(status -> status.hasChunks() || !isInPhase(status, Phase.LOADING));
            if (!isPinned && !hasShardInPhase(Phase.RESTORED)) {
                throw new IOException("another restore command is moving ranges");
            }
            return ranges;
        });
    }

    /** Returns false if a concurrent restore has loaded all shards. */
    private boolean beginRestore(Progress progress) throws IOException {
        requireEmptyCluster();
        List<ShardRange> fittedRanges = hasPinnedShard() ? List.of() : fitRanges(progress);
        client.retryUntilTimeout("the cluster", () -> {
            askAllShards(new BeginRestore(restoreId.getValue()));
            RangeMap ranges = collectLoadingRanges();
            if (!findOccupiedShardIds().isEmpty()) {
                return ranges;
            }
            if (hasEmptyShard()
                    || statusesByShardId.values().stream().anyMatch(RestoreStatus::isMoving)
                    || !ranges.getRangesOfShard(Frames.NO_SHARD).isEmpty()) {
                throw new IOException("ranges are moving or rows are lent; stop the cluster's clients");
            }
            if (startLayoutMoves(ranges, fittedRanges)) {
                throw new IOException("the shards are taking the ranges of the backup");
            }
            return ranges;
        });
        if (hasShardInPhase(Phase.RESTORED)) {
            return false;
        }
        requireEmptyCluster();
        return true;
    }

    private List<ShardRange> fitRanges(Progress progress) throws IOException {
        ClusterState state = client.getState();
        RangeMap planned = layout.planOwners(state, state.getDirectory().getRangeMap(), List.of());
        return new RangeFitter(state, planned, environment.fetchNodeMemories())
                .fitRanges(backup, environment, progress);
    }

    /** Returns whether any range has yet to move. */
    private boolean startLayoutMoves(RangeMap ranges, List<ShardRange> fittedRanges) throws IOException {
        if (hasPinnedShard()) {
            return false;
        }
        Map<Integer, ShardRange> moves = layout.planMoves(client.getState(), ranges, fittedRanges);
        environment.runTasks(
                moves.entrySet(),
                move -> client.askLeader(
                        move.getKey(), new MoveRange(restoreId.getValue(), move.getValue()), RestoreReply.class));
        return !moves.isEmpty();
    }

    private void requireEmptyCluster() throws IOException {
        List<Integer> shardIds = findOccupiedShardIds();
        if (shardIds.isEmpty()) {
            return;
        }
        boolean isLoadingOther = statusesByShardId.values().stream()
                .anyMatch(status -> status.phase() == Phase.LOADING && status.backupId() != restoreId.getValue());
        askAllShards(new CancelRestore(restoreId.getValue()));
        throw new IOException("the cluster is not empty: shardIds=" + shardIds
                + (isLoadingOther ? " have an unfinished restore of another backup" : " have data")
                + "; restore into a new cluster");
    }

    private static Map<Integer, RestoreStatus> askAllShards(
            BackupEnvironment environment, ShardClient client, LeaderRequest request) throws IOException {
        List<Integer> shardIds = IntStream.range(0, client.getDirectory().getShardCount())
                .boxed()
                .toList();
        Map<Integer, RestoreStatus> statuses = new ConcurrentSkipListMap<>();
        environment.runTasks(
                shardIds,
                shardId -> client.askLeaderUnlessAbandoned(shardId, request, RestoreReply.class)
                        .ifPresent(reply -> statuses.put(shardId, reply.status())));
        return statuses;
    }

    private void askAllShards(LeaderRequest request) throws IOException {
        statusesByShardId = askAllShards(environment, client, request);
        long backupId = restoreId.backupId();
        if (statusesByShardId.values().stream().anyMatch(status -> status.backupId() == backupId)) {
            restoreId = new RestoreId(backupId, false);
        }
    }

    private RangeMap collectLoadingRanges() {
        RangeMap ranges = RangeMap.UNASSIGNED;
        for (RestoreStatus status : statusesByShardId.values()) {
            for (ShardRange range : isInPhase(status, Phase.LOADING) ? status.ownedRanges() : List.<ShardRange>of()) {
                ranges = ranges.withRange(range);
            }
        }
        return ranges;
    }

    private List<Integer> findOccupiedShardIds() {
        return statusesByShardId.entrySet().stream()
                .filter(entry -> entry.getValue().phase() != Phase.EMPTY && !isInPhase(entry.getValue(), Phase.LOADING))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean hasPinnedShard() {
        return statusesByShardId.values().stream().anyMatch(RestoreStatus::hasChunks);
    }

    private boolean hasEmptyShard() {
        return statusesByShardId.values().stream().anyMatch(status -> status.phase() == Phase.EMPTY);
    }

    private boolean hasShardInPhase(Phase phase) {
        return statusesByShardId.values().stream().anyMatch(status -> isInPhase(status, phase));
    }

    private boolean isInPhase(RestoreStatus status, Phase phase) {
        return status.phase() == phase && status.backupId() == restoreId.getValue();
    }
}
