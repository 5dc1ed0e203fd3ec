package io.hotshard.cluster.controller;

import io.hotshard.api.Empty;
import io.hotshard.api.RequestId;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.DirectoryShard.Change;
import io.hotshard.cluster.directory.DirectoryShard.Snapshot;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.cluster.directory.Versions;
import io.hotshard.cluster.tree.ControlMessage.CommandReply;
import io.hotshard.cluster.tree.ControlMessage.CommandRequest;
import io.hotshard.cluster.tree.ControlMessage.Report;
import io.hotshard.cluster.tree.NodeReport;
import io.hotshard.cluster.tree.PollingSubtree;
import io.hotshard.cluster.tree.Summary;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.replication.Terms;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides the next versions of the cluster state, on the leader of the directory shard. It acts only by storing a
 * version, conditional on the previous one, and the nodes carry out what is stored. So a deposed controller changes
 * nothing, and its successor resumes every operation.
 */
public final class Controller {
    /** The node on which the controller runs. */
    public interface Host {
        ClusterState getState();

        /** Returns the term in which the node leads the directory shard. */
        long getDirectoryTerm();

        /** Returns the fullRestartId of the directory shard. */
        long getDirectoryRestartId();

        /** Advances the node's state to one that the directory shard has stored. */
        void applyStoredState(ClusterState storedState);

        /** Sends a CALLS frame to the local directory replica. Replies arrive at {@link Controller#handleReplies}. */
        void sendDirectoryFrame(byte[] frame);
    }

    private record PendingCommand(int nodeId, long requestNumber, Command command, long reportDeadlineMs) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(Controller.class);
    private static final int MAX_PENDING_COMMANDS = 64;
    private static final long INITIAL_TERM = 1;

    /** Enough for the tree to route around two levels of lost nodes, and less than a sender waits for its reply. */
    private static final int MAX_REPORT_WAIT_INTERVALS = 7;

    private final Host host;
    private final ClusterState initialState;
    private final PeerNetwork network;
    private final RandomGenerator random;
    private final ControlOptions options;
    private final PollingSubtree tree;
    private final ClusterView view;
    private final DirectoryClient directory;
    private final List<Policy> policies;
    private final ArrayDeque<PendingCommand> pendingCommands = new ArrayDeque<>();
    private final long firstPlanTimeMs;

    /** Null until it has been read, and again after a failed call. */
    private @Nullable ClusterState storedState;

    private long storedRecoveryEpoch;
    private long storedRestartId;

    /** Whether this controller issued the stored version; see {@link Versions}. */
    private boolean epochStarted;

    /** A node repeats its records until they are restored, so one node's are enough to keep. */
    private @Nullable StateDelta lostRecords;
    /** The directory shard's time minus monotonic time, so that request IDs do not depend on the local wall clock. */
    private long shardTimeOffsetMs;

    private long lastStepMs;
    private boolean inputChanged = true;

    public Controller(
            Host host,
            ClusterState initialState,
            ControlOptions options,
            PeerNetwork network,
            RandomGenerator random,
            long nowMs) {
        this.host = host;
        this.initialState = initialState;
        this.network = network;
        this.random = random;
        this.options = options;
        tree = new PollingSubtree(PollingSubtree.ROOT, network, options);
        view = new ClusterView(options);
        directory = new DirectoryClient(host::sendDirectoryFrame, random.nextInt(1 << 30), () -> storedState = null);
        policies = createPolicies(initialState);
        // By then the first reports have arrived.
        firstPlanTimeMs = nowMs + options.pollIntervalMs();
    }

    /** Returns the policies in the order in which they run. */
    static List<Policy> createPolicies(ClusterState initialState) {
        return List.of(
                new ProgressPolicy(),
                new DeploymentPolicy(),
                new MoveCancellationPolicy(),
                new RepairPolicy(),
                new ZoneAvoidancePolicy(),
                new SpareShardPolicy(),
                new HotPartitionPolicy(),
                new SaleBalancer(),
                new IsolationPolicy(),
                new BalancePolicy(initialState));
    }

    public void handleReport(int nodeId, Report report, long nowMs) {
        tree.handleReport(nodeId, report, host.getState(), nowMs);
        inputChanged = true;
    }

    /** The sender repeats a request until it has a reply, so one that cannot be handled now is dropped. */
    public void handleCommand(int nodeId, CommandRequest request, long nowMs) {
        boolean repeated = pendingCommands.stream()
                .anyMatch(pending -> pending.nodeId() == nodeId && pending.requestNumber() == request.requestNumber());
        if (repeated) {
            network.sendFrame(
                    nodeId,
                    new CommandReply(request.requestNumber(), CommandReply.PENDING_VERSION, null).encodeFrame());
        } else if (pendingCommands.size() < MAX_PENDING_COMMANDS) {
            pendingCommands.add(new PendingCommand(
                    nodeId,
                    request.requestNumber(),
                    Command.decodeBytes(request.command()),
                    nowMs + MAX_REPORT_WAIT_INTERVALS * options.pollIntervalMs()));
            inputChanged = true;
        }
    }

    /** Forgets the undecided commands. Their senders repeat those whose tokens are still valid. */
    public void dropPendingCommands() {
        pendingCommands.clear();
    }

    /** Replaces the delays and thresholds of the policies. */
    public void updateOptions(ControlOptions newOptions) {
        view.setOptions(newOptions);
        inputChanged = true;
    }

    public void handleLostRecords(StateDelta records) {
        lostRecords = records;
        inputChanged = true;
    }

    public void handleReplies(byte[] frame) {
        directory.handleReplies(frame);
        inputChanged = true;
    }

    public void spreadState(long previousVersion, long nowMs) {
        tree.spreadState(host.getState(), previousVersion, nowMs);
    }

    /** Returns when to call it again. */
    public long poll(long nowMs) {
        directory.checkTimeout(nowMs);
        if (directory.isIdle() && nowMs >= getNextStepMs()) {
            lastStepMs = nowMs;
            inputChanged = false;
            runStep(nowMs);
        }
        long nextPollMs = tree.pollChildren(host.getState(), nowMs);
        return directory.isIdle() ? Math.min(nextPollMs, getNextStepMs()) : nextPollMs;
    }

    private long getNextStepMs() {
        return lastStepMs + (inputChanged ? options.getMinEventIntervalMs() : options.pollIntervalMs());
    }

    private void runStep(long nowMs) {
        ClusterState cachedState = host.getState();
        ClusterState state = storedState;
        if (state == null) {
            directory.startCall(
                    DirectoryShard.READ_SNAPSHOT,
                    new Empty(),
                    createRequestId(nowMs),
                    nowMs,
                    snapshot -> loadSnapshot(snapshot, nowMs));
        } else if (cachedState.getVersion() > state.getVersion()) {
            // A forced recovery can lose versions that the nodes have. If a successor stored them, this is rejected.
            epochStarted = false;
            StateDelta delta = cachedState.createDelta(ClusterState.INITIAL_VERSION);
            storeChange(
                    new Change(state.getVersion(), delta, storedRecoveryEpoch, storedRestartId),
                    cachedState,
                    List.of(),
                    nowMs);
        } else if (nowMs >= firstPlanTimeMs) {
            planNextVersion(state, nowMs);
        }
    }

    private void loadSnapshot(Snapshot snapshot, long requestTimeMs) {
        epochStarted = false;
        shardTimeOffsetMs = snapshot.timeMs() - requestTimeMs;
        setStoredState(initialState.applyDelta(snapshot.changes()), snapshot.recoveryEpoch(), snapshot.restartId());
    }

    private void setStoredState(ClusterState state, long recoveryEpoch, long restartId) {
        storedState = state;
        storedRecoveryEpoch = recoveryEpoch;
        storedRestartId = restartId;
        host.applyStoredState(state);
    }

    private void planNextVersion(ClusterState state, long nowMs) {
        Summary summary = tree.createSummary(List.of(), nowMs);
        List<NodeReport> reports = summary.liveNodeIds().stream()
                .map(tree::findReport)
                .filter(Objects::nonNull)
                .toList();
        view.updateView(state, summary, reports, nowMs);
        Plan plan = epochStarted
                ? new Plan(state)
                : new Plan(state, Versions.getNextEpochVersion(state.getVersion(), nowMs + shardTimeOffsetMs));
        if (!epochStarted && host.getDirectoryTerm() > INITIAL_TERM) {
            // After a restore, a client can have a version that all nodes have lost. It accepts only a later one.
            plan.advanceVersion();
        }
        restoreLostRecords(plan);
        long recoveryEpoch = Terms.getRecoveryEpoch(host.getDirectoryTerm());
        view.setRecovering(recoveryEpoch != storedRecoveryEpoch && !tryFinishRecovery(plan));
        long restartId = host.getDirectoryRestartId();
        view.setPossiblyRestored(restartId != storedRestartId && !tryFinishRestart(plan));
        List<PendingCommand> acceptedCommands = applyCommands(plan);
        policies.forEach(policy -> applyPolicy(policy, plan));
        boolean changed = plan.getState().getVersion() > state.getVersion();
        // Even a command that changes nothing is stored, which proves that the state it was checked against is current.
        if (changed || !acceptedCommands.isEmpty()) {
            epochStarted |= changed;
            Change change = new Change(
                    state.getVersion(),
                    plan.createDelta(),
                    view.isRecovering() ? storedRecoveryEpoch : recoveryEpoch,
                    view.isPossiblyRestored() ? storedRestartId : restartId);
            storeChange(change, plan.getState(), acceptedCommands, nowMs);
        }
    }

    /** A defect of one policy must neither reach the directory nor stop the other policies. */
    private void applyPolicy(Policy policy, Plan plan) {
        try {
            plan.applyValidated(() -> policy.planChanges(view, plan));
        } catch (IllegalArgumentException e) {
            assert false : e;
            LOGGER.error(
                    "Discarding the changes of policy={}: {}", policy.getClass().getSimpleName(), e.getMessage());
        }
    }

    /**
     * Returns whether all nodes have accepted a version of this controller, which each does only if that lacks
     * none of its cached records.
     */
    private boolean areCachesMerged(ClusterState state) {
        return epochStarted && view.findUnresponsiveNodeIds(state).isEmpty() && view.isVersionKnown(state.getVersion());
    }

    /** A restart of all voters looks like their restore from copies, which can have lost a deploy. */
    private boolean tryFinishRestart(Plan plan) {
        ClusterState state = plan.getState();
        boolean finished = areCachesMerged(state);
        if (finished && state.findSetting(Deployment.SETTING_NAME) != null) {
            plan.advanceVersion();
            if (state.getNodes().stream().anyMatch(NodeRecord::isRemoved)) {
                DeploymentPolicy.supersedeLostRevisions(plan);
            }
        }
        return finished;
    }

    private boolean tryFinishRecovery(Plan plan) {
        boolean finished = areCachesMerged(plan.getState());
        if (finished) {
            plan.advanceVersion();
            DeploymentPolicy.supersedeLostRevisions(plan);
        }
        return finished;
    }

    private void restoreLostRecords(Plan plan) {
        ClusterState cachedState = host.getState();
        if (cachedState.getVersion() < plan.getState().getVersion()) {
            DirectoryRecovery.restoreRecords(cachedState.createDelta(ClusterState.INITIAL_VERSION), plan);
        }
        if (lostRecords != null) {
            DirectoryRecovery.restoreRecords(lostRecords, plan);
            lostRecords = null;
        }
    }

    /**
     * Stops after the first command that changes the state, which keeps a change within the size limit of a call. All
     * nodes of a new cluster send the same command, and those repetitions must not delay others.
     */
    private List<PendingCommand> applyCommands(Plan plan) {
        List<PendingCommand> acceptedCommands = new ArrayList<>();
        ClusterState initialPlanState = plan.getState();
        for (int count = pendingCommands.size();
                count > 0 && count == pendingCommands.size() && plan.getState().equals(initialPlanState);
                count--) {
            acceptedCommands.addAll(applyNextCommand(plan));
        }
        return acceptedCommands;
    }

    private List<PendingCommand> applyNextCommand(Plan plan) {
        // The end of a recovery is imminent if no node is unresponsive, so a command waits and is not refused.
        PendingCommand next = pendingCommands.peek();
        boolean deferred = next != null
                && (view.isRecovering() || Commands.awaitsRestartCheck(next.command(), view, plan))
                && view.findUnresponsiveNodeIds(plan.getState()).isEmpty();
        if (next == null || deferred || (view.isRerouting() && canAwaitReports(next, plan))) {
            return List.of();
        }
        List<PendingCommand> acceptedCommands = List.of(next);
        try {
            plan.applyValidated(() -> Commands.applyCommand(next.command(), view, plan));
        } catch (IllegalArgumentException e) {
            if (e instanceof InsufficientNodesException && canAwaitReports(next, plan)) {
                return List.of();
            }
            sendReply(next, plan.getState().getVersion(), e.getMessage());
            acceptedCommands = List.of();
        }
        pendingCommands.remove();
        inputChanged = true;
        return acceptedCommands;
    }

    /** A node that has just started, or whose parent in the tree has failed, is live but has yet to report. */
    private boolean canAwaitReports(PendingCommand pending, Plan plan) {
        return pending.command().selectsNodes()
                && !view.isRecovering()
                && view.getTimeMs() < pending.reportDeadlineMs()
                && !view.findUnresponsiveNodeIds(plan.getState()).isEmpty();
    }

    private void storeChange(Change change, ClusterState newState, List<PendingCommand> commands, long nowMs) {
        directory.startCall(DirectoryShard.STORE_CHANGE, change, createRequestId(nowMs), nowMs, _ -> {
            StateDelta delta = change.delta();
            LOGGER.info("Stored directory version={}: {} {}", delta.version(), delta.nodes(), delta.shards());
            setStoredState(newState, change.recoveryEpoch(), change.restartId());
            commands.forEach(command -> sendReply(command, delta.version(), null));
        });
    }

    private void sendReply(PendingCommand command, long version, @Nullable String refusal) {
        network.sendFrame(command.nodeId(), new CommandReply(command.requestNumber(), version, refusal).encodeFrame());
    }

    private RequestId createRequestId(long nowMs) {
        return RequestId.create(nowMs + shardTimeOffsetMs, random);
    }
}
