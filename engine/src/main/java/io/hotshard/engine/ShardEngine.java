package io.hotshard.engine;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.engine.admission.HeldProbes;
import io.hotshard.engine.batch.CatalogFloor;
import io.hotshard.engine.batch.IdEpochs;
import io.hotshard.engine.batch.PipelineStatistics;
import io.hotshard.engine.batch.ShardLineage;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.StoreWriter;
import io.hotshard.engine.batch.SystemSchema;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.context.EngineContext;
import io.hotshard.engine.history.HistoryStatus;
import io.hotshard.engine.history.WitnessReply;
import io.hotshard.engine.history.Witnesses;
import io.hotshard.engine.loan.EarlyGrantStatus;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.engine.scheduling.FailingCalls;
import io.hotshard.engine.statistics.CallStatistics;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RateLimitedLog;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.ShardRange;
import io.hotshard.replication.Replica;
import io.hotshard.replication.StateMachine;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.results.ResultStore;
import io.hotshard.transport.StreamReceiver;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's state machine. As a follower it applies committed effects and never runs a function. As the leader
 * it executes calls ahead of their commit, through a {@link ShardLeader}. Shard thread only.
 */
public final class ShardEngine implements StateMachine {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardEngine.class);

    private final EngineContext context;
    private final StreamReceiver<ClientConnection> queue;
    private final HeldProbes heldProbes = new HeldProbes();
    private final HeldLinkProbes heldLinkProbes = new HeldLinkProbes();
    private final BiConsumer<ClientConnection, byte[]> probeHandler = this::answerHeldProbe;
    private final CallStatistics callStatistics = new CallStatistics();
    private final PipelineStatistics pipelineStatistics = new PipelineStatistics();
    private final ByteWriter scratch = new ByteWriter();
    private final StoreWriter storeWriter = new StoreWriter();
    private final Witnesses witnesses;
    private final Replica replica;
    private Directory directory;
    private Catalog catalog;
    private LeaderSettings settings;
    private @Nullable ShardLeader leader;
    private LongConsumer stepDownListener = _ -> {};
    private long stalledUntilNs;
    private long appliedBytes;

    public ShardEngine(EngineContext context, Witnesses witnesses, Function<StateMachine, Replica> replicaFactory) {
        SystemSchema.checkVersion(context.store().getRows(), scratch);
        this.context = context;
        this.witnesses = witnesses;
        this.catalog = context.catalog();
        this.settings = new LeaderSettings(context.resultRetentionMs(), context.hotBorrowerRowsPerSecond());
        this.directory = context.initialDirectory();
        this.queue = new StreamReceiver<>(context.shardId(), context.maxQueuedBytes(), this::isHighPriority);
        this.replica = replicaFactory.apply(this);
    }

    public Replica getReplica() {
        return replica;
    }

    public boolean isServing() {
        return leader != null;
    }

    /** Returns whether a batch is open and not empty. The rows can then have changes that are in no log entry. */
    public boolean hasOpenBatch() {
        return leader != null && leader.hasOpenBatch();
    }

    /** Returns whether the store reflects exactly the replica's applied position, as a checkpoint requires. */
    public boolean isBetweenBatches() {
        return leader == null || leader.isBetweenBatches();
    }

    /** Returns the number of replies that this replica has released as a leader. */
    public long countReplies() {
        return pipelineStatistics.countReplies();
    }

    /** Includes the calls that wait in clients. */
    public int getQueuedCallCount() {
        return queue.getBacklogCallCount();
    }

    public long getLoggedBytes() {
        return pipelineStatistics.getBatchBytes();
    }

    /** Returns the bytes of the batches that this replica has logged as a leader or applied as a follower. */
    public long getReplicatedBytes() {
        return getLoggedBytes() + appliedBytes;
    }

    public long getLoggedBatchCount() {
        return pipelineStatistics.getBatchCount();
    }

    public void receiveClientFrame(ClientConnection connection, byte[] frame) {
        boolean held = !isElected()
                && Frames.getType(frame) == FrameType.CALLS
                && heldProbes.holdProbe(connection, frame, context.clock().getMonotonicNs());
        if (!held) {
            dispatchClientFrame(connection, frame);
        }
    }

    /** Does the same for an unread CALLS frame. */
    public void receiveCalls(ClientConnection connection, CallFrame calls) {
        if (!isElected()) {
            receiveClientFrame(connection, calls.getArray());
            return;
        }
        long nowNs = context.clock().getMonotonicNs();
        queue.offerFrame(connection, calls, nowNs);
        if (leader != null) {
            leader.decodeAhead(connection, calls);
        }
    }

    /** A leader that has outlasted the hold is alive, so the client may be unable to reach it. */
    private void answerHeldProbe(ClientConnection connection, byte[] frame) {
        if (!isElected() && replica.getLeaderNodeId() != Frames.NO_NODE && connection.canUseRelay()) {
            CallFrame probe = new CallFrame(frame);
            probe.readNextCall();
            connection.sendFrame(RelayFrame.encodeNotice(RelayFrame.Kind.OFFER, context.shardId(), probe.getCallId()));
        }
        dispatchClientFrame(connection, frame);
    }

    private void dispatchClientFrame(ClientConnection connection, byte[] frame) {
        FrameType type = Frames.getType(frame);
        if (type == FrameType.CALLS && isElected()) {
            receiveCalls(connection, new CallFrame(frame));
        } else if (type == FrameType.EXPORT && leader != null) {
            leader.startExport(connection, ExportFrame.decodeFrame(frame));
        } else {
            connection.sendFrame(ReplyFrame.refuseFrame(frame, createNotLeaderError()));
        }
    }

    /** A replica that does not lead drops the frame's messages; their sender finds the leader by probing. */
    public void receiveLinkFrame(int senderNodeId, byte[] frame) {
        LinkFrame decoded = LinkFrame.decodeFrame(frame);
        if (leader == null || !leader.getHistoryTracker().isTermStarted()) {
            heldLinkProbes.holdProbe(senderNodeId, decoded, context.clock().getMonotonicNs());
        }
        if (leader != null) {
            ShardLeader receiver = leader;
            changeState(() -> receiver.receiveLinkFrame(senderNodeId, decoded));
        }
    }

    public void receiveWitnessReply(int nodeId, WitnessReply reply) {
        if (leader != null) {
            leader.receiveWitnessReply(nodeId, reply);
        }
    }

    public void handlePeerDisconnect(int nodeId) {
        if (leader != null) {
            leader.getHistoryTracker().getWitnessCheck().handleDisconnect(nodeId);
        }
    }

    /** Makes a leader stop waiting for the witnesses among nodeIds, which an operator has declared destroyed. */
    public void waiveWitnesses(List<Integer> nodeIds) {
        if (leader != null) {
            leader.getHistoryTracker().getWitnessCheck().waiveWitnesses(nodeIds);
        }
    }

    public void updateDirectory(Directory newDirectory) {
        if (newDirectory == directory) {
            return;
        }
        directory = newDirectory;
        if (leader != null) {
            leader.updateDirectory(newDirectory);
        }
    }

    /** Returns whether the move of range to range.shardId is now in progress. */
    public boolean startMove(ShardRange range) {
        return leader != null && leader.startMove(range);
    }

    /** Starts the move that the directory orders, if any, and aborts the copy of a move that it ordered before. */
    public void orderMove(@Nullable ShardRange range) {
        if (leader != null) {
            leader.setOrderedMove(range);
        }
        if (range != null) {
            startMove(range);
        }
    }

    /** Returns null unless this replica is serving. */
    public @Nullable RangeStatus getRangeStatus() {
        return leader == null ? null : leader.getRangeStatus();
    }

    /** Returns null unless this replica is serving, and its open batch can take the effects of one more request. */
    public @Nullable LeaderAccess openLeaderAccess() {
        return leader == null ? null : leader.openAccess();
    }

    /** Passes listener the commit index whenever a leader has stepped down and undone its later batches. */
    public void setStepDownListener(LongConsumer listener) {
        stepDownListener = listener;
    }

    public HistoryStatus getHistoryStatus() {
        return leader == null ? HistoryStatus.NONE : leader.getHistoryTracker().getStatus();
    }

    /** Returns the shards that have sent nothing since a probe at timeNs or earlier. */
    public List<Integer> listUnresponsiveShardIds(long timeNs) {
        return leader == null ? List.of() : leader.getLinks().listUnresponsiveShardIds(timeNs);
    }

    /** Starts a recovery epoch above every term that this shard is known to have lost. */
    public void acceptDataLoss() {
        replica.startRecoveryEpoch(
                leader == null ? 0 : leader.getHistoryTracker().findHighestLostTerm());
    }

    public void updateSettings(LeaderSettings newSettings) {
        settings = newSettings;
        if (leader != null) {
            leader.updateSettings(newSettings);
        }
    }

    /** Takes only the paused functions from a catalog that does not supersede the current one. */
    public void updateCatalog(Catalog newCatalog) {
        if (newCatalog.supersedesCatalog(catalog)) {
            switchCatalog(newCatalog);
        } else if (!newCatalog.getPause().equals(catalog.getPause())) {
            switchCatalog(catalog.withPause(newCatalog.getPause()));
        }
    }

    private void switchCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        if (leader != null) {
            leader.updateCatalog(newCatalog);
        }
    }

    /** Returns whether this replica's application or pause is older than the shard's rows, or unchecked against their schemas. */
    public boolean isCatalogStale() {
        return !context.store().isLoadingRows()
                && (!readCatalogFloor().admitsCatalog(catalog) || !readLineage().admitsCatalog(catalog.getLineage()));
    }

    private CatalogFloor readCatalogFloor() {
        return context.store().isLoadingRows()
                ? CatalogFloor.INITIAL
                : CatalogFloor.readFloor(context.store().getRows(), scratch);
    }

    private SchemaLineage readLineage() {
        return context.store().isLoadingRows()
                ? SchemaLineage.EMPTY
                : ShardLineage.readValue(context.store().getRows());
    }

    public void stallExecutor(long durationMs) {
        stalledUntilNs = context.clock().getMonotonicNs() + durationMs * 1_000_000;
    }

    /** Executes calls and drives the replica. Returns the monotonic time by which to call it again. */
    public long poll() {
        long nowNs = context.clock().getMonotonicNs();
        callStatistics.advanceTime(nowNs, queue.getRefusedCallCount(), leader != null && !queue.isEmpty());
        if (leader != null) {
            leader.runSlice(canExecute(leader, nowNs));
        }
        long deadlineNs = replica.poll();
        deadlineNs = Math.min(deadlineNs, heldProbes.releaseProbes(isElected() ? Long.MAX_VALUE : nowNs, probeHandler));
        if (leader != null) {
            deadlineNs = Math.min(deadlineNs, leader.finishSlice(canExecute(leader, nowNs)));
            if (leader.getHistoryTracker().isTermStarted() && heldLinkProbes.releaseProbes(leader, nowNs)) {
                deadlineNs = nowNs;
            }
        } else if (!queue.isEmpty() && !isElected()) {
            queue.refuseAll(createNotLeaderError(), nowNs);
        }
        return Math.min(deadlineNs, queue.poll(context.clock().getMonotonicNs()));
    }

    @Override
    public void applyBatch(LogPosition position, byte[] batch) {
        appliedBytes += batch.length;
        ResultStore results = context.store().getResults();
        storeWriter.applyBatch(batch, context.store().getRows(), results);
        SystemSchema.checkVersion(context.store().getRows(), scratch);
        results.closeBatch(position.index());
        results.commitThrough(position.index());
        results.applyExpiryFloor(
                position.index(),
                ShardMetadata.readExpiryFloorMs(context.store().getRows(), scratch));
    }

    @Override
    public boolean isBacklogged() {
        return context.store().isLoadingRows() || context.store().getResults().isBacklogged();
    }

    @Override
    public void startLeading(long term) {
        queue.startTerm(context.clock().getMonotonicNs());
        if (!RateLimitedLog.isThreadMuted()) {
            LOGGER.info("shardId={} is led by this node in term={}", context.shardId(), term);
        }
        changeState(() -> {
            leader = new ShardLeader(
                    context, () -> directory, term, replica, witnesses, queue, callStatistics, pipelineStatistics);
            leader.updateCatalog(catalog);
            leader.updateSettings(settings);
        });
    }

    @Override
    public void stopLeading(long commitIndex) {
        if (leader != null) {
            if (!RateLimitedLog.isThreadMuted()) {
                LOGGER.info("shardId={} is no longer led by this node; commitIndex={}", context.shardId(), commitIndex);
            }
            ShardLeader deposed = leader;
            changeState(() -> deposed.stepDown(commitIndex, createNotLeaderError()));
            leader = null;
            context.heap().closeLeaderAccounts();
            stepDownListener.accept(commitIndex);
        }
    }

    @Override
    public void restoreCheckpoint(LogPosition position) {
        // A follower keeps no state outside the store.
        SystemSchema.checkVersion(context.store().getRows(), scratch);
    }

    public EngineStatistics getStatistics() {
        return new EngineStatistics(
                queue.getBacklogCallCount(),
                leader == null ? 0 : leader.getParkedCallCount(),
                leader == null ? 0 : leader.getLoanManager().countLentRows(),
                leader == null ? 0 : leader.getLoanManager().countBorrowedRows(),
                leader == null ? 0 : leader.getLoanManager().countUnacknowledgedReturns(),
                leader == null ? List.of() : leader.getLoanManager().listBorrowerShardIds(),
                leader == null ? EarlyGrantStatus.NONE : leader.getLoanManager().getEarlyGrantStatus(),
                context.store().isLoadingRows()
                        ? 0
                        : IdEpochs.getEpoch(
                                ShardMetadata.readLastId(context.store().getRows())),
                pipelineStatistics.getBatchCount(),
                pipelineStatistics.getBatchBytes(),
                queue.getRefusedCallCount(),
                callStatistics.getFailedScheduledCallCount(),
                leader == null ? new FailingCalls(0, "") : leader.getFailingScheduledCalls(),
                leader == null ? 0 : leader.getFutureFloorMs(),
                pipelineStatistics.countReplies(),
                callStatistics.getReplyCounts(),
                callStatistics.getLatencies(),
                callStatistics.getHotPartitions(),
                readLineage(),
                catalog.getVersion() >= 0 && isCatalogStale(),
                leader == null ? readCatalogFloor() : pipelineStatistics.getCommittedCatalogFloor());
    }

    /**
     * Runs a change that a decoded frame has started. A MalformedDataException tells the host that nothing has changed,
     * so one from the shard's own data must fail the replica instead.
     */
    private static void changeState(Runnable change) {
        try {
            change.run();
        } catch (MalformedDataException e) {
            throw new IllegalStateException("a change of the shard's state failed on malformed data", e);
        }
    }

    /** An elected replica queues calls while it commits its term's first entry. */
    private boolean isElected() {
        return replica.getLeaderNodeId() == context.nodeId();
    }

    private boolean isHighPriority(int functionId) {
        TransactionFunction<?, ?> function = catalog.findFunction(functionId);
        return function != null && function.getPriority() == Priority.HIGH;
    }

    private boolean canExecute(ShardLeader currentLeader, long nowNs) {
        return nowNs >= stalledUntilNs && !replica.isTransferringLeadership() && !currentLeader.isCatalogStale();
    }

    private CallError createNotLeaderError() {
        return new CallError(
                ErrorCode.UNAVAILABLE,
                Outcome.NOT_APPLIED,
                "node " + context.nodeId() + " does not lead shard " + context.shardId(),
                0,
                isElected() ? Frames.NO_NODE : replica.getLeaderNodeId(),
                0);
    }
}
