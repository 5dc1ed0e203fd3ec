package io.hotshard.testkit;

import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Runs the backup and restore commands against a simulated cluster. Each blocking call advances the simulation. Requests
 * are delayed, and some arrive again after their reply.
 */
final class SimulatedBackupEnvironment implements BackupEnvironment {
    private static final int REQUEST_TIMEOUT_MS = 500;
    private static final int COMMAND_TIMEOUT_MS = 60_000;
    private static final int MAX_TASK_DELAY_MS = 100;

    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final RandomGenerator random;
    private final BooleanSupplier isKilled;

    /** Once isKilled holds, the command sends no more requests, and fails. */
    SimulatedBackupEnvironment(SimulatedCluster cluster, RandomGenerator random, BooleanSupplier isKilled) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.random = random;
        this.isKilled = isKilled;
    }

    @Override
    public ClusterState fetchState() {
        return cluster.getLatestState();
    }

    @Override
    public ClusterState fetchConfirmedState() {
        return cluster.getLatestState();
    }

    @Override
    public int fetchClusterVersion() {
        return cluster.getNodes().stream()
                .mapToInt(SimulatedNode::getClusterVersion)
                .max()
                .orElseThrow();
    }

    @Override
    public List<NodeMemory> fetchNodeMemories() {
        return cluster.getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .map(node -> new NodeMemory(
                        node.getNodeId(),
                        cluster.getOptions()
                                .createNodeOptions(node.getNodeId(), cluster.getLatestState())
                                .controlOptions()
                                .rowMemoryBytes(),
                        node.getHosts().stream()
                                .map(ReplicaHost::findStatus)
                                .filter(Objects::nonNull)
                                .toList()))
                .toList();
    }

    @Override
    public long submitCommand(Command command) throws IOException {
        CompletableFuture<Long> version = new CompletableFuture<>();
        cluster.getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .findFirst()
                .orElseThrow()
                .getAgent()
                .deliverInput(agent -> agent.submitCommand(command, (storedVersion, error) -> {
                    if (error == null) {
                        version.complete(storedVersion);
                    } else {
                        version.completeExceptionally(error);
                    }
                }));
        events.runUntil(version::isDone, COMMAND_TIMEOUT_MS, () -> command + " has no reply");
        if (version.isCompletedExceptionally()) {
            throw new IOException(version.exceptionNow().getMessage());
        }
        return version.resultNow();
    }

    @Override
    public BackupMessage sendRequest(int nodeId, int shardId, BackupMessage request) throws IOException {
        sleepFor(events.drawDurationNs(0.1, 5));
        byte[] requestBytes = request.encodeMessage();
        List<BackupMessage> replies = new ArrayList<>();
        deliverRequest(nodeId, shardId, requestBytes, replies::add);
        if (request instanceof BackupMessage.LeaderRequest && random.nextInt(10) == 0) {
            events.schedule(
                    events.drawDurationNs(1, REQUEST_TIMEOUT_MS),
                    () -> deliverRequest(nodeId, shardId, requestBytes, _ -> {}));
        }
        for (int elapsedMs = 0; replies.isEmpty(); elapsedMs++) {
            if (elapsedMs == REQUEST_TIMEOUT_MS
                    || !cluster.getNodes().get(nodeId).isRunning()) {
                throw new IOException("nodeId=" + nodeId + " does not reply");
            }
            events.runFor(1);
        }
        return BackupMessage.decodeMessage(replies.getFirst().encodeMessage());
    }

    @Override
    public <T> void runTasks(Collection<T> elements, Task<T> task) throws IOException {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        for (T element : shuffled) {
            events.runFor(events.drawDurationNs(0.5, MAX_TASK_DELAY_MS) / EventQueue.MS);
            task.run(element);
        }
    }

    @Override
    public long getMonotonicNs() {
        return events.getMonotonicNs();
    }

    @Override
    public void sleepFor(long durationNs) throws InterruptedIOException {
        if (isKilled.getAsBoolean()) {
            throw new InterruptedIOException("the command was killed");
        }
        events.runFor(durationNs / EventQueue.MS);
    }

    private void deliverRequest(int nodeId, int shardId, byte[] request, Consumer<BackupMessage> onReply) {
        // Like a client, the command can reach a machine that has been replaced.
        SimulatedNode node =
                cluster.getNetwork().resolveNode(cluster.getClientEndpoints().getFirst(), nodeId);
        node.execute(() -> node.getHost(shardId)
                .deliverInput(replica -> replica.receiveBackupRequest(BackupMessage.decodeMessage(request), onReply)));
    }
}
