package io.hotshard.testkit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Disconnects some voters of one shard in turn, and has each replaced at its address or repaired by the controller.
 * Their processes and disks then return together: first in a partition with some nodes and clients, and then with each
 * endpoint routed to either machine of a node.
 */
final class ReturningMachines {
    private static final int HEALTH_TIMEOUT_MS = 6000;
    private static final int HEALTH_POLL_INTERVAL_MS = 100;
    private static final int MAX_STEP_DURATION_MS = 2000;
    private static final long RESTART_INTERVAL_NS = 500 * EventQueue.MS;

    /** Fewer than a shard has initial voters, since all initial voters together would create a new shard. */
    private static final int MAX_FIRST_START_COUNT = 2;

    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final IntConsumer timeAdvancer;
    private final List<Integer> voterNodeIds = new ArrayList<>();
    private final SequencedSet<SimulatedNode> returningMachines = new LinkedHashSet<>();

    /** The only node on which an outdated directory can start beside or instead of the current one. */
    private final int restoredNodeId;

    private int firstStartCount;

    /** timeAdvancer runs the simulation for the given number of milliseconds. */
    ReturningMachines(SimulatedCluster cluster, RandomGenerator random, IntConsumer timeAdvancer) {
        this.cluster = cluster;
        this.network = cluster.getNetwork();
        this.random = random;
        this.timeAdvancer = timeAdvancer;
        SimulatedShard shard =
                cluster.getShards().get(random.nextInt(cluster.getShards().size()));
        shard.getHosts().forEach(host -> voterNodeIds.add(host.getNode().getNodeId()));
        Collections.shuffle(voterNodeIds, random);
        restoredNodeId = voterNodeIds.get(random.nextInt(voterNodeIds.size()));
    }

    /** Stops early if the cluster does not become healthy. Call {@link #returnMachines} directly afterwards. */
    void replaceVoters() {
        DiskImage backup = cluster.getNodes().get(restoredNodeId).copyDisk();
        int absentCount = random.nextInt(1, voterNodeIds.size() + 1);
        runForRandomDuration();
        boolean healthy = waitUntilHealthy();
        for (int index = 0; healthy && index < absentCount; index++) {
            disconnectMachine(cluster.getNodes().get(voterNodeIds.get(index)));
            healthy = waitUntilHealthy();
        }
        if (healthy) {
            replaceDisks(backup);
        } else {
            // The last replacement may be unverified, so the restored node must not lose writes as well.
            returningMachines.stream()
                    .filter(machine -> machine.getNodeId() == restoredNodeId
                            && isReplaced(machine)
                            && machine != returningMachines.getLast())
                    .forEach(SimulatedNode::destroyMachine);
        }
    }

    /**
     * Afterwards each node has one machine again, and the network is connected. stepRunner runs the simulation for
     * about the given number of milliseconds.
     */
    void returnMachines(IntConsumer stepRunner) {
        returnInPartition();
        stepRunner.accept(random.nextInt(MAX_STEP_DURATION_MS));
        mixRoutes();
        stepRunner.accept(random.nextInt(MAX_STEP_DURATION_MS));
        returningMachines.stream().filter(this::isReplaced).forEach(SimulatedNode::destroyMachine);
        cluster.getNodes().forEach(node -> network.resetRoutes(node.getNodeId()));
        // Both machines of that node can also have joined a shard after the replacement.
        cluster.getShards().forEach(shard -> shard.recordDuplicatedNode(restoredNodeId));
        scheduleRestarts(cluster.getNodes().get(restoredNodeId));
    }

    /** A process that started on the old disk can have superseded that of machine, which stops when it learns this. */
    private void scheduleRestarts(SimulatedNode machine) {
        machine.startProcess();
        cluster.getEvents().schedule(RESTART_INTERVAL_NS, () -> scheduleRestarts(machine));
    }

    private void disconnectMachine(SimulatedNode machine) {
        cluster.getEvents().trace("{} is disconnected, with restoredNodeId={}", machine, restoredNodeId);
        returningMachines.add(machine);
        network.createPartition(List.of(machine), List.of());
        if (random.nextBoolean()) {
            machine.pauseProcess();
        }
        ClusterOptions.ControlPlane controlPlane = cluster.getOptions().controlPlane();
        if (controlPlane != null && random.nextInt(3) > 0) {
            timeAdvancer.accept(Math.toIntExact(controlPlane.options().repairDelayMs()));
        } else {
            startReplacement(machine);
        }
    }

    private void startReplacement(SimulatedNode machine) {
        SimulatedNode replacement = cluster.replaceMachine(machine.getNodeId());
        if (machine.getNodeId() != restoredNodeId) {
            machine.disableRestarts();
        }
        if (machine.getNodeId() == restoredNodeId && random.nextBoolean()) {
            replacement.restoreDisk(machine.copyDisk());
        } else {
            eraseDisk(replacement);
        }
        cluster.recordDiskDamage(replacement);
        replacement.startProcess();
    }

    /** The cluster is healthy, so a disconnected machine that has not been replaced is a member of no shard. */
    private void replaceDisks(DiskImage backup) {
        for (SimulatedNode machine : returningMachines) {
            if (!isReplaced(machine) && random.nextInt(3) > 0) {
                machine.crashProcess(true);
                if (random.nextBoolean()) {
                    eraseDisk(machine);
                }
            }
        }
        SimulatedNode currentMachine = cluster.getNodes().get(restoredNodeId);
        cluster.recordDiskDamage(currentMachine);
        if (random.nextBoolean()) {
            SimulatedNode machine = returningMachines.stream()
                    .filter(candidate -> candidate.getNodeId() == restoredNodeId)
                    .findFirst()
                    .orElse(currentMachine);
            machine.crashProcess(true);
            machine.restoreDisk(backup);
            returningMachines.add(machine);
        }
    }

    private void returnInPartition() {
        List<SimulatedNode> machines = Stream.concat(
                        cluster.getNodes().stream()
                                .filter(node -> !hasReturningMachine(node) && random.nextInt(3) == 0),
                        returningMachines.stream())
                .toList();
        cluster.getEvents().trace("{} return in the partition {}", returningMachines, machines);
        network.createPartition(
                machines,
                cluster.getClientEndpoints().stream()
                        .filter(_ -> random.nextBoolean())
                        .toList());
        for (SimulatedNode machine : returningMachines) {
            // Clients reach a returning machine only over new connections.
            network.closeConnections(cluster.getNodes().get(machine.getNodeId()));
            machine.resumeProcess();
            machine.startProcess();
        }
    }

    private void mixRoutes() {
        cluster.getEvents().trace("the partition of the returning machines ends");
        network.healPartitions();
        for (SimulatedNode machine : returningMachines) {
            for (int endpoint = 0; endpoint < network.getEndpointCount(); endpoint++) {
                network.setRoute(
                        endpoint,
                        random.nextBoolean() ? machine : cluster.getNodes().get(machine.getNodeId()));
            }
        }
    }

    private void eraseDisk(SimulatedNode machine) {
        if (firstStartCount < MAX_FIRST_START_COUNT && random.nextBoolean()) {
            firstStartCount++;
            machine.formatAsInitialVoter();
        } else {
            machine.restoreDisk(DiskImage.EMPTY);
        }
    }

    /** Returns false after HEALTH_TIMEOUT_MS, since other faults are active. */
    private boolean waitUntilHealthy() {
        for (int elapsedMs = 0;
                elapsedMs < HEALTH_TIMEOUT_MS && !isHealthyWithoutReturningMachines();
                elapsedMs += HEALTH_POLL_INTERVAL_MS) {
            timeAdvancer.accept(HEALTH_POLL_INTERVAL_MS);
        }
        return isHealthyWithoutReturningMachines();
    }

    /** A paused leader still reports healthy followers, so the statuses alone do not show a finished repair. */
    private boolean isHealthyWithoutReturningMachines() {
        return cluster.isHealthy()
                && cluster.getShards().stream()
                        .flatMap(shard -> shard.getHosts().stream())
                        .noneMatch(host -> returningMachines.contains(host.getNode()));
    }

    private void runForRandomDuration() {
        timeAdvancer.accept(random.nextInt(MAX_STEP_DURATION_MS));
    }

    private boolean hasReturningMachine(SimulatedNode node) {
        return returningMachines.stream().anyMatch(machine -> machine.getNodeId() == node.getNodeId());
    }

    private boolean isReplaced(SimulatedNode machine) {
        return cluster.getNodes().get(machine.getNodeId()) != machine;
    }
}
