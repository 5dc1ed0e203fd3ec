package io.hotshard.cluster.agent;

import io.hotshard.api.HotshardException;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.controller.Controller;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.cluster.tree.ControlMessage;
import io.hotshard.cluster.tree.ControlMessage.CommandReply;
import io.hotshard.cluster.tree.ControlMessage.CommandRequest;
import io.hotshard.cluster.tree.ControlMessage.CompressedUpdate;
import io.hotshard.cluster.tree.ControlMessage.HotPartitions;
import io.hotshard.cluster.tree.ControlMessage.LostRecords;
import io.hotshard.cluster.tree.ControlMessage.Poll;
import io.hotshard.cluster.tree.ControlMessage.PositionReply;
import io.hotshard.cluster.tree.ControlMessage.PositionReport;
import io.hotshard.cluster.tree.ControlMessage.RemovalConfirmation;
import io.hotshard.cluster.tree.ControlMessage.RemovalQuery;
import io.hotshard.cluster.tree.ControlMessage.Report;
import io.hotshard.cluster.tree.ControlMessage.Update;
import io.hotshard.cluster.tree.ControlMessage.UpdateRequest;
import io.hotshard.cluster.tree.PollingSubtree;
import io.hotshard.cluster.tree.Summary;
import io.hotshard.cluster.tree.Uplink;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.history.WitnessReply;
import io.hotshard.engine.history.WitnessReport;
import io.hotshard.engine.history.WitnessSelection;
import io.hotshard.protocol.Directory;
import io.hotshard.replication.Members;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part of the control plane: the unit that a server or a simulator drives. It caches the cluster state,
 * makes the node's replicas match it, reports through the control tree, and runs the {@link Controller} while the node
 * leads the directory shard. After its construction, one thread makes all calls and no call blocks.
 */
public final class NodeAgent {
    /** Receives the version that reflects a command, or else an error. */
    @FunctionalInterface
    public interface CommandCallback {
        void completeCommand(long version, @Nullable HotshardException error);

        /** Returns whether the token that has authorized the command is revoked, which ends its repetitions. */
        default boolean isRevoked() {
            return false;
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(NodeAgent.class);

    private final int nodeId;
    private final ClusterState initialState;

    private final ShardEnvironment environment;
    private final NodeHost host;
    private final NodeFiles files;
    private final FileTasks fileTasks;
    private final ReplicaSupervisor replicas;
    private final ReportBuilder reports;
    private final PollingSubtree subtree;
    private final Uplink uplink;
    private final CommandSender commands;
    private final HotPartitionCopies hotPartitions;
    private final WitnessRecords witnessRecords;
    private final RemovedNodeProber removedNodeProber;
    private final DirectoryConnection directoryConnection = new DirectoryConnection();
    private final Map<String, SettingRecord> announcedSettings = new HashMap<>();
    private final SortedMap<String, Long> pendingSettingVersions = new TreeMap<>();
    private ControlOptions options;
    private ClusterState state;
    private WitnessSelector witnessSelector;
    private @Nullable Controller controller;
    private boolean started;

    private boolean writingCache;
    private volatile long cachedVersion;
    private long nextSampleMs;
    private long nextResourceMeasurementMs;

    /** Reads the node's files from environment.disk. Blocks, and can run on any thread. */
    public NodeAgent(
            int nodeId, ClusterState initialState, ControlOptions options, ShardEnvironment environment, NodeHost host)
            throws IOException {
        this.nodeId = nodeId;
        this.initialState = initialState;
        this.options = options;
        this.environment = environment;
        this.host = host;
        long incarnation = environment.random().nextLong();
        files = new NodeFiles(environment.disk().getFileSystem(), host);
        fileTasks = new FileTasks(environment.disk());
        replicas = new ReplicaSupervisor(nodeId, incarnation, options, environment, host, files, fileTasks);
        reports = new ReportBuilder(nodeId, incarnation, options);
        subtree = new PollingSubtree(nodeId, environment.network(), options);
        uplink = new Uplink(nodeId, incarnation, subtree, environment.network(), options);
        hotPartitions = new HotPartitionCopies(environment.network());
        removedNodeProber = new RemovedNodeProber(environment.network());
        commands = new CommandSender(environment.network(), options, incarnation >> 1);
        state = Objects.requireNonNullElse(files.readState(initialState), initialState);
        cachedVersion = state.getVersion();
        witnessSelector = new WitnessSelector(state);
        witnessRecords = new WitnessRecords(files, fileTasks, this::isWitnessOfShard);
        subtree.putReport(reports.buildReport(replicas.getStoredShardIds(), 0));
    }

    public ClusterState getState() {
        return state;
    }

    /** Returns the version of the state with which the node would restart. Any thread. */
    public long getCachedVersion() {
        return cachedVersion;
    }

    /** newOptions must have the same poll interval, memory and disk space. */
    public void updateOptions(ControlOptions newOptions) {
        options = newOptions;
        reports.setOptions(newOptions);
        if (controller != null) {
            controller.updateOptions(newOptions);
        }
    }

    /** Returns the hot partitions that leaders last reported to this node. */
    public List<HotPartitions> getHotPartitions() {
        return hotPartitions.getCopies();
    }

    /** Handles a CONTROL frame. A malformed frame throws MalformedDataException and changes nothing. */
    public void receiveFrame(int senderNodeId, byte[] frame) {
        switch (ControlMessage.decodeFrame(frame)) {
            case Poll poll -> {
                uplink.handlePoll(senderNodeId, poll, createLocalSummary(), getTimeMs());
                sendUpdateIfBehind(senderNodeId, poll.version());
            }
            case Report report -> {
                if (!report.toRoot()) {
                    subtree.handleReport(senderNodeId, report, state, getTimeMs());
                } else if (controller != null) {
                    controller.handleReport(senderNodeId, report, getTimeMs());
                }
                sendUpdateIfBehind(senderNodeId, report.version());
            }
            case Update update -> handleUpdate(senderNodeId, update);
            case CompressedUpdate update -> handleUpdate(senderNodeId, update.decodeUpdate());
            case UpdateRequest request -> {
                sendUpdateIfBehind(senderNodeId, request.version());
                if (request.version() > state.getVersion()) {
                    // The sender can be a node that was added in versions which this one has lost.
                    environment.network().sendFrame(senderNodeId, new UpdateRequest(state.getVersion()).encodeFrame());
                }
            }
            case LostRecords lost -> handleLostRecords(lost);
            case RemovalQuery query -> replicas.handleRemovalQuery(senderNodeId, query);
            case RemovalConfirmation confirmation ->
                replicas.handleRemovalConfirmation(senderNodeId, confirmation.query());
            case CommandRequest request -> {
                if (controller != null) {
                    controller.handleCommand(senderNodeId, request, getTimeMs());
                }
            }
            case CommandReply reply -> commands.handleReply(reply);
            case HotPartitions copy -> hotPartitions.putCopy(copy);
            case PositionReport position -> handleWitnessReport(senderNodeId, position.report());
            case PositionReply position ->
                host.submitToReplica(
                        position.reply().shardId(),
                        replica -> replica.receiveWitnessReply(senderNodeId, position.reply()));
        }
    }

    /** Sends command to the controller. callback runs on the agent's thread, within about ten poll intervals. */
    public void submitCommand(Command command, CommandCallback callback) {
        commands.addCommand(command, callback);
    }

    /** See {@link Controller#dropPendingCommands}. */
    public void dropHeldCommands() {
        if (controller != null) {
            controller.dropPendingCommands();
        }
    }

    /** Stores what this node has witnessed. onFinished runs on the agent's thread, also after a failure. */
    public void storeWitnessRecords(Runnable onFinished) {
        witnessRecords.writeRecords(_ -> onFinished.run());
    }

    /** Call it first, and after every group of inputs. Returns the monotonic time by which to call it again. */
    public long poll() {
        long nowMs = getTimeMs();
        if (!started) {
            started = true;
            replicas.resumeDeletions();
            announceState();
        }
        witnessRecords.writeChanges(nowMs);
        if (nowMs >= nextSampleMs) {
            runPeriodicWork(nowMs);
        }
        subtree.putReport(reports.buildReport(replicas.getStoredShardIds(), nowMs));
        commands.sendDueCommands(state, nowMs);
        long deadlineMs = Math.min(nextSampleMs, subtree.pollChildren(state, nowMs));
        deadlineMs = Math.min(deadlineMs, uplink.pollUplink(state, createLocalSummary(), nowMs));
        return TimeUnit.MILLISECONDS.toNanos(Math.min(deadlineMs, pollController(nowMs)));
    }

    private long pollController(long nowMs) {
        if (!reports.isLeading(DirectoryShard.SHARD_ID)) {
            controller = null;
            return Long.MAX_VALUE;
        }
        if (controller == null) {
            controller = new Controller(
                    directoryConnection, initialState, options, environment.network(), environment.random(), nowMs);
        }
        removedNodeProber.sendDueProbe(state, nowMs);
        return controller.poll(nowMs);
    }

    private void runPeriodicWork(long nowMs) {
        replicas.reconcileReplicas();
        writeCache();
        if (reports.isBusyMeasurementDue(nowMs)) {
            reports.addBusyPercent(host.measureBusyPercent(), nowMs);
        }
        if (nowMs >= nextResourceMeasurementMs) {
            nextResourceMeasurementMs = nowMs + options.getChildTimeoutMs();
            reports.addCpuSpeed(host.getCpuSpeed());
            reports.setRetransmissions(host.getRetransmissionRates()
                    .sampleRates(state.getDirectory().getZones()));
            if (host.isDiskStalled()) {
                // The controller then selects this node for nothing, and PrepareStop replaces its replicas.
                reports.addUsableDiskBytes(0);
            } else {
                fileTasks.measureUsableBytes(replicas.planMarkerRepair(), reports::addUsableDiskBytes);
            }
        }
        boolean operationInProgress = false;
        for (int shardId : replicas.getOpenShardIds()) {
            ShardRecord shard = state.findShard(shardId);
            Directory directory = state.getDirectory();
            WitnessSelection witnesses = witnessSelector.selectWitnesses(shardId);
            operationInProgress |= shard != null && (shard.hasOperation() || isMoveDestination(shardId));
            host.submitToReplica(shardId, replica -> {
                directReplica(replica, shard, directory, witnesses);
                replica.setListedMembers(listStableMembers(shard));
                ShardStatus status = replica.getStatus();
                host.executeTask(() -> {
                    reports.addStatus(status, state, getTimeMs());
                    hotPartitions.sendCopies(status, state, getTimeMs());
                });
            });
        }
        nextSampleMs = nowMs + options.pollIntervalMs() / (operationInProgress ? 10 : 2);
    }

    /** Runs on the replica's thread. Only a leader acts, and repeating an order has no further effect. */
    private static void directReplica(
            ShardReplica replica, @Nullable ShardRecord shard, Directory directory, WitnessSelection witnesses) {
        if (shard == null) {
            return;
        }
        if (!shard.isDirectory()) {
            replica.updateDirectory(directory);
            replica.setWitnesses(witnesses);
        }
        // A finished change is repeated too, since a restored shard can have lost it.
        Members members = shard.replicas().version() > 0 ? shard.replicas().findMembers() : null;
        if (members != null) {
            replica.changeMembership(shard.replicas().version(), members);
        }
        replica.orderMove(shard.outgoingMove());
    }

    /** Returns none unless this node is among them, so that neither a learner nor a removed replica disturbs them. */
    private List<Integer> listStableMembers(@Nullable ShardRecord shard) {
        return shard != null
                        && shard.replicas().isStable()
                        && shard.getDataNodeIds().contains(nodeId)
                ? shard.getDataNodeIds()
                : List.of();
    }

    private boolean isMoveDestination(int shardId) {
        return state.getShards().stream()
                .anyMatch(shard ->
                        shard.outgoingMove() != null && shard.outgoingMove().shardId() == shardId);
    }

    private boolean isWitnessOfShard(int shardId) {
        return witnessSelector.selectWitnesses(shardId).nodeIds().contains(nodeId);
    }

    private void handleWitnessReport(int senderNodeId, WitnessReport report) {
        WitnessReply reply = witnessRecords.handleReport(report, state.getVersion());
        if (reply != null) {
            sendUpdateIfBehind(senderNodeId, report.directoryVersion());
            environment.network().sendFrame(senderNodeId, new PositionReply(reply).encodeFrame());
        }
    }

    private void handleLostRecords(LostRecords lost) {
        if (!lost.toController()) {
            byte[] frame = new LostRecords(true, lost.records()).encodeFrame();
            for (int directoryNodeId :
                    state.getShard(DirectoryShard.SHARD_ID).replicas().getNodeIds()) {
                environment.network().sendFrame(directoryNodeId, frame);
            }
        } else if (controller != null) {
            controller.handleLostRecords(lost.records());
        }
    }

    private void handleUpdate(int senderNodeId, Update update) {
        if (!tryApplyUpdate(senderNodeId, update)) {
            environment
                    .network()
                    .sendFrame(senderNodeId, new UpdateRequest(ClusterState.INITIAL_VERSION).encodeFrame());
        }
    }

    /** Returns false if the sender's state does not descend from this node's, which then needs all of that state. */
    private boolean tryApplyUpdate(int senderNodeId, Update update) {
        StateDelta delta = update.delta();
        if (!state.isAdvancedBy(delta)) {
            return true;
        }
        if (delta.baseVersion() == ClusterState.INITIAL_VERSION) {
            replaceState(senderNodeId, initialState.applyDelta(delta));
            return true;
        }
        ClusterState newState = state.applyDelta(delta);
        if (newState.computeChecksum() != update.stateChecksum()) {
            LOGGER.warn(
                    "Directory conflict: version={} of nodeId={} does not descend from this node's version={}",
                    delta.version(),
                    senderNodeId,
                    state.getVersion());
            return false;
        }
        newState.validateRecords();
        adoptState(newState);
        return true;
    }

    /** Refuses a state that has lost records, since it could delete the replicas of a shard that holds data. */
    private void replaceState(int senderNodeId, ClusterState newState) {
        newState.validateRecords();
        StateDelta lostRecords = newState.selectLostRecords(state.createDelta(ClusterState.INITIAL_VERSION));
        if (lostRecords.isEmpty()) {
            adoptState(newState);
        } else {
            environment.network().sendFrame(senderNodeId, new LostRecords(false, lostRecords).encodeFrame());
        }
    }

    private void adoptState(ClusterState newState) {
        long previousVersion = state.getVersion();
        state = newState;
        witnessSelector = new WitnessSelector(state);
        witnessRecords.handleSelectionChange();
        announceState();
        subtree.spreadState(state, previousVersion, getTimeMs());
        if (controller != null) {
            controller.spreadState(previousVersion, getTimeMs());
        }
        nextSampleMs = 0;
    }

    private void announceState() {
        host.applyState(state);
        replicas.applyState(state);
        for (SettingRecord setting : state.getSettings()) {
            SettingRecord previous = announcedSettings.put(setting.name(), setting);
            // A restored directory can reuse a version for another value.
            if (previous == null
                    || previous.version() != setting.version()
                    || !Arrays.equals(previous.value(), setting.value())) {
                pendingSettingVersions.put(setting.name(), setting.version());
                host.applySetting(
                        setting,
                        () -> host.executeTask(() -> pendingSettingVersions.remove(setting.name(), setting.version())));
            }
        }
    }

    private void writeCache() {
        ClusterState latest = state;
        if (!writingCache && latest.getVersion() > cachedVersion) {
            writingCache = true;
            fileTasks.submitWork("cache the cluster state", () -> files.writeState(latest), succeeded -> {
                writingCache = false;
                cachedVersion = succeeded ? latest.getVersion() : cachedVersion;
            });
        }
    }

    private void sendUpdateIfBehind(int peerNodeId, long peerVersion) {
        if (peerVersion < state.getVersion()) {
            environment
                    .network()
                    .sendFrame(
                            peerNodeId, Update.createUpdate(state, peerVersion).encodeFrame(host.getClusterVersion()));
        }
    }

    private Summary createLocalSummary() {
        return new Summary(List.of(nodeId), state.getVersion(), List.copyOf(pendingSettingVersions.keySet()));
    }

    private long getTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(environment.clock().getMonotonicNs());
    }

    /** Connects the controller to this node's state, and as a client to the local directory replica. */
    private final class DirectoryConnection implements Controller.Host, ClientConnection {
        @Override
        public ClusterState getState() {
            return state;
        }

        @Override
        public long getDirectoryTerm() {
            return reports.getLeaderTerm(DirectoryShard.SHARD_ID);
        }

        @Override
        public long getDirectoryRestartId() {
            return reports.getDirectoryRestartId();
        }

        @Override
        public void applyStoredState(ClusterState storedState) {
            if (!tryApplyUpdate(nodeId, Update.createUpdate(storedState, state.getVersion()))) {
                replaceState(nodeId, storedState);
            }
        }

        @Override
        public void sendDirectoryFrame(byte[] frame) {
            host.submitToReplica(DirectoryShard.SHARD_ID, replica -> replica.receiveClientFrame(this, frame));
        }

        @Override
        public void sendFrame(byte[] frame) {
            host.executeTask(() -> {
                if (controller != null) {
                    controller.handleReplies(frame);
                }
            });
        }

        @Override
        public boolean isWritable() {
            return true;
        }
    }
}
