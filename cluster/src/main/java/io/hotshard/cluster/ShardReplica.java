package io.hotshard.cluster;

import io.hotshard.api.Catalog;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.cluster.archive.ArchiveService;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.backup.BackupService;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.feed.ChangeService;
import io.hotshard.engine.EngineStatistics;
import io.hotshard.engine.LeaderAccess;
import io.hotshard.engine.LeaderSettings;
import io.hotshard.engine.ShardEngine;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.context.EngineContext;
import io.hotshard.engine.heap.HeapAccount;
import io.hotshard.engine.heap.HeapAccounts;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.engine.history.WitnessReply;
import io.hotshard.engine.history.WitnessSelection;
import io.hotshard.engine.key.RowKey;
import io.hotshard.engine.move.StoredOwnership;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.protocol.ShardRange;
import io.hotshard.replication.CommitPoint;
import io.hotshard.replication.EntryLeases;
import io.hotshard.replication.Members;
import io.hotshard.replication.RaftReplica;
import io.hotshard.replication.Replica;
import io.hotshard.replication.ReplicaOptions;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.storage.checkpoint.CheckpointedShardStore;
import io.hotshard.storage.checkpoint.MissingManifest;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.log.RetainedLog;
import io.hotshard.storage.log.SegmentedLog;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's replica on one node: the unit that a server or a simulator drives. After {@link #open}, one thread
 * makes all calls and no call blocks. A malformed frame throws MalformedDataException and changes nothing. After any
 * other exception, close the replica and open it again.
 */
public final class ShardReplica implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardReplica.class);

    /** What a learner is sent besides twice the log's own rate: at most one 1 MiB frame per 31 ms on an idle shard. */
    private static final long LEARNER_BYTES_PER_SECOND = 32L << 20;

    private final EngineContext context;
    private final Clock clock;
    private final SegmentedLog log;
    private final ShardStore store;

    /** Null for a data replica. The store of an arbiter stays empty, and its engine never gets a batch. */
    private final @Nullable ArbiterFiles arbiterFiles;

    private final HeapAccount logCacheHeap;
    private final DiskMonitor disk;
    private final ResourceMonitor resources;
    private final WitnessLink witnesses;
    private final ShardEngine engine;
    private final Replica replica;
    private final CheckpointScheduler checkpoints;
    private final ResultPurgeScheduler resultPurges;
    private final DelayedReadRetrier readRetrier;
    private final LeaderLoad load = new LeaderLoad();
    private final ProgressMonitor progress = new ProgressMonitor();
    private final LeadershipPolicy leadership;
    private final BackupService backups;
    private final ChangeService changes;
    private LongSupplier nodeCallsPerSecond = () -> 0;

    private ShardReplica(
            int nodeId,
            int shardId,
            Directory directory,
            Catalog catalog,
            ShardOptions options,
            ShardEnvironment environment,
            SegmentedLog log,
            ShardStore store,
            @Nullable ArbiterFiles arbiterFiles) {
        this.arbiterFiles = arbiterFiles;
        this.clock = environment.clock();
        this.log = log;
        this.store = store;
        this.disk = new DiskMonitor(
                shardId, options.minUsableDiskBytes(), log, store, environment.disk(), environment.diskBudget());
        disk.setChangeRetention(options.changeRetention());
        disk.monitorLoans(environment.clusterVersion());
        this.resources = new ResourceMonitor(shardId, options, store, disk);
        this.context = new EngineContext(
                nodeId,
                shardId,
                directory,
                catalog,
                options.clusterCreationTimeMs(),
                options.resultRetentionMs(),
                // The directory's time numbers its versions, and its callers derive their request IDs from it.
                shardId != DirectoryShard.SHARD_ID,
                options.maxQueuedBytes(),
                options.batchIntervalUs() * 1_000L,
                options.hotBorrowerRowsPerSecond(),
                resources,
                new HeapAccounts(environment.heapBudget()),
                store,
                environment.network(),
                clock,
                environment.random(),
                environment.clusterVersion(),
                environment.decoderThread());
        ReplicaOptions replicaOptions = new ReplicaOptions(
                nodeId,
                shardId,
                options.clusterCreationTimeMs(),
                options.electionTimeoutMs(),
                options.getMaxRetainedLogBytes(),
                LEARNER_BYTES_PER_SECOND,
                arbiterFiles == null
                        ? store.wasDamaged()
                        : arbiterFiles.getCheckpoints().wasDamaged(),
                arbiterFiles != null);
        this.witnesses = new WitnessLink(environment.network());
        this.engine = new ShardEngine(
                context,
                witnesses,
                stateMachine -> new RaftReplica(
                        replicaOptions,
                        log,
                        arbiterFiles == null ? store : arbiterFiles.getCheckpoints(),
                        store::getCheckpointEndPosition,
                        stateMachine,
                        environment.network(),
                        environment.clock(),
                        environment.random()));
        this.replica = engine.getReplica();
        disk.setClocks(clock::getWallTimeMs, replica::getConfirmedTimeMs);
        replica.setEntryLeases(new EntryLeases(
                context.heap().openReplicaLease(HeapPool.RECEIVED_PEER_FRAMES),
                context.heap().openReplicaLease(HeapPool.OUTGOING_PEER_FRAMES),
                context.heap().openReplicaLease(HeapPool.LOG_CACHES)));
        if (arbiterFiles == null) {
            // An arbiter does not poll its DiskMonitor. Its checkpoint is smaller than the entries that it replaces.
            replica.setTransferAdmission(disk);
        }
        this.readRetrier = new DelayedReadRetrier(replica);
        this.checkpoints = new CheckpointScheduler(
                replica,
                log,
                readRetrier,
                store,
                options.minCheckpointIntervalBytes(),
                environment.random().nextDouble(1, 1.5),
                environment.diskBudget(),
                disk);
        store.getResults().setScanRetrier(readRetrier);
        this.resultPurges = new ResultPurgeScheduler(replica, log, store, disk, options.resultRetentionMs());
        this.changes = new ChangeService(
                context, engine, log, environment.disk(), readRetrier, () -> nodeCallsPerSecond.getAsLong());
        this.backups = new BackupService(
                new ArchiveService(changes.getSource(), context.clock()),
                engine,
                log,
                store,
                resources,
                disk::isSpaceNeeded,
                load::getCompetingCallsPerSecond,
                options.getMaxRetainedLogBytes());

        this.leadership = new LeadershipPolicy(shardId, engine, resources, load);
        this.logCacheHeap = environment.heapBudget().openAccount(HeapPool.LOG_CACHES);
    }

    /**
     * Marks an empty directory as one of the initial replicas of a new shard, all of which get the same voterNodeIds,
     * the preferred leader first. Without this, a replica has no configuration and joins through a leader.
     */
    public static void format(FileSystem files, List<Integer> voterNodeIds) throws IOException {
        SegmentedLog.format(files, RaftReplica.createInitialHardState(voterNodeIds));
    }

    /** Deletes a closed replica's own files. Blocks. The hard state goes first, so no remainder counts in a quorum. */
    public static void deleteFiles(FileSystem files) throws IOException {
        SegmentedLog.deleteHardState(files);
        ArbiterFiles.deleteHardState(files);
        for (String name : files.listFiles()) {
            if (!name.startsWith(AbandonedFiles.NAME_PREFIX)) {
                files.deleteFile(name);
            }
        }
        files.syncDirectory();
    }

    /** Loads the replica from its files. Blocks, submits no disk task, and can run on any thread. */
    public static ShardReplica open(
            int nodeId,
            int shardId,
            Directory directory,
            Catalog catalog,
            ShardOptions options,
            ShardEnvironment environment)
            throws IOException {
        Disk disk = new RemovedFilesDisk(environment.disk());
        return openFiles(nodeId, shardId, directory, catalog, options, environment.withDisk(disk), null);
    }

    /** Does the same for an arbiter. See {@link Members}. */
    public static ShardReplica openArbiter(
            int nodeId,
            int shardId,
            Directory directory,
            Catalog catalog,
            ShardOptions options,
            ShardEnvironment environment)
            throws IOException {
        ArbiterFiles files = new ArbiterFiles(environment.disk());
        return openFiles(nodeId, shardId, directory, catalog, options, environment.withDisk(files.getDisk()), files);
    }

    private static ShardReplica openFiles(
            int nodeId,
            int shardId,
            Directory directory,
            Catalog catalog,
            ShardOptions options,
            ShardEnvironment environment,
            @Nullable ArbiterFiles arbiterFiles)
            throws IOException {
        FileSystem files = environment.disk().getFileSystem();
        if (SegmentedLog.hasCompactedPrefix(files)) {
            MissingManifest.markIfLost(files);
        }
        boolean diskExhausted = DiskMonitor.isDiskExhausted(files.getUsableBytes(), options.minUsableDiskBytes());
        if (diskExhausted) {
            // The log needs space to open, and a transfer that did not fit may have taken all of it.
            CheckpointedShardStore.deleteUnfinishedFiles(environment.disk());
            RetainedLog.deleteFiles(files);
        }
        // An arbiter is never paused for lack of space, so it stays closed until another node replaces it.
        SegmentedLog log = SegmentedLog.open(
                environment.disk(),
                options.logSegmentBytes(),
                environment.random().nextLong(),
                arbiterFiles == null);
        ShardStore store;
        try {
            environment.diskBudget().recordUsableBytes(files.getUsableBytes());
            store = CheckpointedShardStore.open(
                    environment.disk(),
                    options.resultMemoryBytes(),
                    environment.random().nextLong(),
                    log::recordDamage);
        } catch (IOException | RuntimeException e) {
            log.close();
            throw e;
        }
        if (log.wasDamaged()) {
            LOGGER.warn("shardId={} has a damaged log, and will be repaired by its leader", shardId);
        }
        ShardReplica opened =
                new ShardReplica(nodeId, shardId, directory, catalog, options, environment, log, store, arbiterFiles);
        if (diskExhausted) {
            opened.disk.recordExhaustion();
        }
        return opened;
    }

    /** Handles a REPLICATION, LOANS or CHANGES frame. */
    public void receivePeerFrame(int senderNodeId, byte[] frame) {
        switch (Frames.getType(frame)) {
            case REPLICATION -> replica.receiveFrame(senderNodeId, frame);
            case LOANS -> engine.receiveLinkFrame(senderNodeId, frame);
            case CHANGES -> changes.receivePeerFrame(senderNodeId, frame);
            default -> throw new MalformedDataException("a node cannot send a shard type=" + Frames.getType(frame));
        }
    }

    /** Handles a CALLS, EXPORT or CHANGES frame. */
    public void receiveClientFrame(ClientConnection connection, byte[] frame) {
        if (Frames.getType(frame) == FrameType.CHANGES && !isArbiter()) {
            changes.receiveFrame(connection, frame);
        } else {
            engine.receiveClientFrame(connection, frame);
        }
    }

    /** Handles a CALLS frame that another thread may have indexed. */
    public void receiveCalls(ClientConnection connection, CallFrame calls) {
        engine.receiveCalls(connection, calls);
    }

    /** Handles a request of a backup or a restore. onReply runs on the replica's thread, unless the replica closes. */
    public void receiveBackupRequest(BackupMessage request, Consumer<BackupMessage> onReply) {
        if (isArbiter()) {
            onReply.accept(new BackupMessage.Refusal(
                    "nodeId=" + context.nodeId() + " has only an arbiter, which stores no data"));
        } else {
            backups.submitRequest(request, onReply);
        }
    }

    /** Sets the nodes whose agents record this shard's committed position. Call it first before the first poll. */
    public void setWitnesses(WitnessSelection selection) {
        witnesses.setSelection(selection);
    }

    public void receiveWitnessReply(int nodeId, WitnessReply reply) {
        engine.receiveWitnessReply(nodeId, reply);
    }

    /** Reports that the connection to nodeId closed. */
    public void handlePeerDisconnect(int nodeId) {
        engine.handlePeerDisconnect(nodeId);
        replica.handleDisconnect(nodeId);
    }

    /**
     * Does a bounded amount of work. Call it after every group of inputs, disk completions included, and then flush
     * the network. Returns the monotonic time by which to call it again, which is in the past if work remains.
     */
    public long poll() {
        replica.setClusterVersion(context.clusterVersion().getAsInt());
        if (arbiterFiles != null) {
            arbiterFiles.saveCheckpointIfDue(replica, log);
            return engine.poll();
        }
        long nowNs = clock.getMonotonicNs();
        resources.checkResources(nowNs);
        resources.checkNodeBudgets(context.nodeId(), replica);
        replica.setMaxCachedBytes(logCacheHeap.getShareBytes());
        leadership.poll(nowNs);
        readRetrier.poll(nowNs);
        long deadlineNs = engine.poll();
        if (engine.isBetweenBatches()) {
            deadlineNs = Math.min(deadlineNs, Math.min(checkpoints.poll(nowNs), backups.poll(nowNs)));
            resultPurges.poll(nowNs);
            if (resources.compactRows()) {
                deadlineNs = Math.min(deadlineNs, nowNs);
            }
            deadlineNs = Math.min(deadlineNs, changes.poll(nowNs));
        }
        return deadlineNs;
    }

    /** Replaces the cached directory, which only tells the replica where to send messages. */
    public void updateDirectory(Directory directory) {
        engine.updateDirectory(directory);
    }

    /**
     * Starts moving range, which this shard owns, to range.shardId, and returns whether that move is now in progress.
     * A change of leader can abandon it, so the caller repeats this until the destination reports owning the range.
     */
    public boolean startMove(ShardRange range) {
        return engine.startMove(range);
    }

    /** See {@link ShardEngine#orderMove}. The caller repeats it, as it would {@link #startMove}. */
    public void orderMove(@Nullable ShardRange range) {
        engine.orderMove(range);
    }

    /** See {@link Replica#checkRemoval}. A directory that has lost versions can have abandoned a shard with data. */
    public boolean checkRemoval(List<Integer> voterNodeIds) {
        boolean canBeLastCopy = voterNodeIds.isEmpty()
                && StoredOwnership.ownsAnyRange(store.getRows(), context.shardId(), context.initialDirectory());
        return !canBeLastCopy && replica.checkRemoval(voterNodeIds);
    }

    /** Returns whether a checkpoint is missing or damaged, so that the rows do not show the replica's ranges. */
    public boolean lacksCheckpoint() {
        return log.getStartPosition().index() > replica.getAppliedPosition().index();
    }

    /** See {@link Replica#setListedMembers}. */
    public void setListedMembers(List<Integer> nodeIds) {
        replica.setListedMembers(nodeIds);
    }

    /** See {@link Replica#confirmRemoval}. */
    public boolean confirmRemoval(int nodeId, CommitPoint point) {
        return replica.confirmRemoval(nodeId, point);
    }

    /** See {@link Replica#changeMembership}. */
    public boolean changeMembership(long version, Members members) {
        return replica.changeMembership(version, members);
    }

    /**
     * Switches to a newer version of the application. A call that waits is decoded again under it. A replica
     * executes nothing, and avoids leading, while its version is below one that its shard has executed.
     */
    public void updateCatalog(Catalog catalog) {
        engine.updateCatalog(catalog);
    }

    /**
     * Counts this replica's rows in budget, and stops their growth while it is exceeded. Call it before the first poll.
     */
    public void joinMemoryBudget(RowMemoryBudget budget) {
        resources.setNodeBudget(budget);
    }

    /** Applies the retention times, the election timeout and the rate of a hot borrower in options. */
    public void updateOptions(ShardOptions options) {
        replica.setElectionTimeoutMs(options.electionTimeoutMs());
        engine.updateSettings(new LeaderSettings(options.resultRetentionMs(), options.hotBorrowerRowsPerSecond()));
        resultPurges.setRetentionMs(options.resultRetentionMs());
        if (arbiterFiles == null && context.shardId() != DirectoryShard.SHARD_ID) {
            disk.setChangeRetention(options.changeRetention());
        }
    }

    /** Makes this replica yield to a busier leader on thread. Call it before the first poll. */
    public void joinLeaderThread(LeaderThread thread) {
        load.setThread(thread);
    }

    /** Sets the source of the call rate of all leaders on this node. While that is hot, other replicas serve the change feed. */
    public void watchNodeLoad(LongSupplier callsPerSecond) {
        nodeCallsPerSecond = callsPerSecond;
    }

    /** Leaves leadership to other replicas, if any can take it, for as long as warmingUp returns true. */
    public void watchWarmUp(BooleanSupplier warmingUp) {
        leadership.watchWarmUp(warmingUp);
    }

    /** Hands leadership to other replicas, if any can take it, for as long as isZoneAvoided returns true. */
    public void watchZoneAvoidance(BooleanSupplier isZoneAvoided) {
        leadership.watchZoneAvoidance(isZoneAvoided);
    }

    /** Hands leadership to a follower whose node is slowLeaderPercent faster than cpuSpeed or less utilized than machine, unless slowLeaderPercent is 0. */
    public void watchMachine(IntSupplier cpuSpeed, Supplier<MachineLoad> machine, int slowLeaderPercent) {
        leadership.watchMachine(cpuSpeed, machine, slowLeaderPercent);
    }

    /** Hands leadership to another replica and stops standing for election, in preparation for a shutdown. */
    public void startDraining() {
        leadership.startDraining();
    }

    /** Returns false unless this replica leads and can take the command. onCommit never runs if it steps down first. */
    public boolean resetFutureFloor(Runnable onCommit) {
        LeaderAccess leader = engine.openLeaderAccess();
        if (leader != null) {
            leader.metadata().resetFutureFloor();
            leader.afterCommit().accept(onCommit);
        }
        return leader != null;
    }

    /** Stops executing calls for durationMs while replication continues, to rehearse a failover with a backlog. */
    public void stallExecutor(long durationMs) {
        engine.stallExecutor(durationMs);
    }

    /** See {@link Replica#waiveVoters}. */
    public void waiveVoters(List<Integer> nodeIds) {
        replica.waiveVoters(nodeIds);
    }

    /** See {@link ShardEngine#waiveWitnesses}. */
    public void waiveWitnesses(List<Integer> nodeIds) {
        engine.waiveWitnesses(nodeIds);
    }

    /** Lets this replica count as verified without proof. Acknowledged transactions can be lost. */
    public void forceVerification() {
        replica.forceVerification();
    }

    /** See {@link Replica#cancelForcedVerification}. */
    public void cancelForcedVerification() {
        replica.cancelForcedVerification();
    }

    /** See {@link Replica#adoptInitialVoters}. */
    public void adoptInitialVoters(List<Integer> voterNodeIds) {
        replica.adoptInitialVoters(voterNodeIds);
    }

    /** Makes the shard elect a leader that continues without the lost history on which other shards depend. */
    public void acceptDataLoss() {
        engine.acceptDataLoss();
    }

    public boolean isArbiter() {
        return arbiterFiles != null;
    }

    public long getDurableIndex() {
        return log.getDurableIndex();
    }

    public long getCommitIndex() {
        return replica.getCommitIndex();
    }

    /** Returns whether only memory holds the rows, because the disk needed the space of the checkpoint. */
    public boolean isCheckpointDiscarded() {
        return store.isCheckpointDiscarded();
    }

    /** Returns whether this replica leads and executes calls. */
    public boolean isServing() {
        return engine.isServing();
    }

    public boolean hasOpenBatch() {
        return engine.hasOpenBatch();
    }

    public ShardStatus getStatus() {
        ReplicaStatus replicaStatus = replica.getStatus();
        EngineStatistics statistics = engine.getStatistics();
        return new ShardStatus(
                context.shardId(),
                context.nodeId(),
                engine.isServing(),
                resources.describeRefusal(),
                store.getRows().getRowCount(),
                store.getRows().getUsedBytes(),
                resources.getSpareRowBytes(),
                store.getResults().getMemoryBytes(),
                log.getBytesAfter(log.getStartPosition().index()),
                disk.getAbandonedFileNames(),
                replicaStatus,
                statistics,
                engine.getRangeStatus(),
                witnesses.getNodeIds(),
                engine.getHistoryStatus(),
                changes.getStatus(),
                backups.getArchivedTimeMs(),
                measureProgress(replicaStatus, statistics));
    }

    private ProgressStatus measureProgress(ReplicaStatus replicaStatus, EngineStatistics statistics) {
        long nowNs = clock.getMonotonicNs();
        progress.addSample(replicaStatus, statistics, nowNs);
        return new ProgressStatus(
                clock.getWallTimeMs(),
                resources.isOwnDiskFull(),
                progress.isCommitStalled(),
                progress.isExecutorStalled(),
                progress.listStalledNodeIds(),
                engine.listUnresponsiveShardIds(nowNs - ProgressMonitor.STALL_TIMEOUT_NS));
    }

    /** Returns the memory of the rows and of the gaps between them. */
    public long getResidentRowBytes() {
        return store.getRows().getResidentBytes();
    }

    /** Returns a digest of all rows, which is equal on replicas at one applied index. Takes time linear in the rows. */
    public long computeRowDigest() {
        CRC32C checksum = new CRC32C();
        long[] keyDigest = {0};
        visitRows((hash, tableId, first, second, value, length) -> {
            keyDigest[0] = keyDigest[0] * 31 + RowKey.hashKey(hash, tableId, first, second) + length;
            checksum.update(value, 0, length);
            return true;
        });
        return keyDigest[0] << Integer.SIZE | checksum.getValue();
    }

    /** Passes visitor all rows, committed or not. */
    public void visitRows(RowStore.RowVisitor visitor) {
        store.getRows().scanAll(Long.MIN_VALUE, 0, Long.MIN_VALUE, Long.MIN_VALUE, visitor);
    }

    /** Frees the memory. No disk task may be running. */
    @Override
    public void close() {
        context.heap().closeAccounts();
        logCacheHeap.close();
        checkpoints.close();
        disk.close();
        resources.chargeNodeBudget(0);
        load.clearRate();
        log.close();
        store.close();
    }
}
