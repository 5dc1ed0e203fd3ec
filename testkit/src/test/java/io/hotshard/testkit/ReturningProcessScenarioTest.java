package io.hotshard.testkit;

import static io.hotshard.testkit.Scenario.TIMEOUT_MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.replication.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A paused process is replaced at its address, and then resumes. Node 0 leads the only shard at first. */
final class ReturningProcessScenarioTest {
    /** Twenty election timeouts. */
    private static final int SETTLE_TIME_MS = 2000;

    static final ShardOptions SHARD_OPTIONS = new ShardOptions(
            EventQueue.START_WALL_TIME_MS, 3_600_000, 1 << 30, 1 << 16, 1 << 16, 0, 1 << 14, 1 << 18, 100, 1_000);

    @AutoClose
    private SimulatedCluster cluster;

    private SplitBrainProbe probe;

    static Stream<Arguments> listNodesAndDisks() {
        return IntStream.range(0, 3)
                .boxed()
                .flatMap(nodeId -> Stream.of(ReplacementDisk.values()).map(disk -> Arguments.of(nodeId, disk)));
    }

    @ParameterizedTest
    @MethodSource("listNodesAndDisks")
    void formsNoQuorumWithReplacedProcess(int nodeId, ReplacementDisk disk) {
        startCluster(3);
        SimulatedNode oldMachine = replaceProcess(nodeId, disk);
        List<SimulatedNode> partition = List.of(getNode((nodeId + 2) % 3), oldMachine);
        resumeInPartition(partition);

        probe.assertServing(cluster.getNodes());
        assertFalse(probe.probeMachines(partition));
        checkConvergenceWithout(List.of(oldMachine));
    }

    @ParameterizedTest
    @MethodSource("listNodesAndDisks")
    void stopsReplacedProcessAtFirstContact(int nodeId, ReplacementDisk disk) {
        startCluster(3);
        SimulatedNode oldMachine = replaceProcess(nodeId, disk);
        resumeInPartition(List.of(getNode((nodeId + 1) % 3), oldMachine));

        assertFalse(oldMachine.isRunning());
        checkConvergenceWithout(List.of(oldMachine));
    }

    /** The peer beside the old process has never heard of the new one. */
    @ParameterizedTest
    @MethodSource("listNodesAndDisks")
    void formsNoQuorumWithReplacementThatOnlyMinorityKnows(int nodeId, ReplacementDisk disk) {
        startCluster(3);
        SimulatedNode oldMachine = getNode(nodeId);
        List<SimulatedNode> partition = List.of(getNode(nodeId == 1 ? 2 : 1), oldMachine);
        startReplacement(nodeId, disk);
        resumeInPartition(partition);

        probe.assertServing(partition);
        assertFalse(probe.probeMachines(cluster.getNodes().stream()
                .filter(node -> !partition.contains(node))
                .toList()));
        checkConvergenceWithout(List.of(oldMachine));
    }

    @ParameterizedTest
    @MethodSource("listNodesAndDisks")
    void formsNoQuorumOfTwoReplacedProcesses(int firstNodeId, ReplacementDisk disk) {
        checkReturnOfProcesses(3, firstNodeId, 2, disk);
    }

    @ParameterizedTest
    @MethodSource("listNodesAndDisks")
    void formsNoQuorumOfAllReplacedProcesses(int firstNodeId, ReplacementDisk disk) {
        checkReturnOfProcesses(3, firstNodeId, 3, disk);
    }

    @ParameterizedTest
    @MethodSource("listNodesAndDisks")
    void formsNoQuorumOfThreeReplacedProcessesAmongFive(int firstNodeId, ReplacementDisk disk) {
        checkReturnOfProcesses(5, firstNodeId, 3, disk);
    }

    /** The machine that was replaced first has an intact disk, and the other two have disk. */
    @ParameterizedTest
    @MethodSource("listNodesAndDisks")
    void formsNoQuorumOfAllReplacedMachinesAfterTheirRestart(int firstNodeId, ReplacementDisk disk) {
        startCluster(3);
        List<SimulatedNode> oldMachines = replaceProcesses(firstNodeId, 3, ReplacementDisk.EMPTY);
        oldMachines.forEach(machine -> machine.crashProcess(true));
        oldMachines.stream().skip(1).forEach(machine -> disk.installOn(machine, machine.copyDisk()));
        oldMachines.forEach(SimulatedNode::startProcess);
        checkReturn(oldMachines);
    }

    /** Copies of all directories cannot be told from the originals after a power loss, so both serve. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void reportsConflictWithClonedClusterAtFirstContact(int nodeId, boolean originalsRestart) {
        startCluster(3);
        List<SimulatedNode> originals = List.copyOf(cluster.getNodes());
        originals.forEach(original -> startReplacement(original.getNodeId(), ReplacementDisk.COPY));
        if (originalsRestart) {
            originals.forEach(original -> original.crashProcess(true));
            originals.forEach(SimulatedNode::startProcess);
        }
        resumeInPartition(originals);
        probe.assertServing(originals);
        new SplitBrainProbe(cluster).assertServing(cluster.getNodes());
        cluster.runFor(SETTLE_TIME_MS);
        ReplicaHost original = originals.get(nodeId).getHost(SplitBrainProbe.SHARD_ID);
        long expectedLastIndex = original.findStatus().replica().lastIndex();

        resumeInPartition(List.of(original.getNode(), getNode(1 - nodeId), getNode(2)));
        assertFalse(original.findStatus().replica().conflictingNodeIds().isEmpty());
        assertEquals(expectedLastIndex, original.findStatus().replica().lastIndex());
        assertEquals(
                List.of(nodeId),
                cluster.getShard(SplitBrainProbe.SHARD_ID)
                        .findLeader()
                        .findStatus()
                        .replica()
                        .conflictingNodeIds());
    }

    /** Both histories reach term 2, so their logs have different entries at equal positions. */
    @ParameterizedTest
    @CsvSource({"20, 1", "5, 20"})
    void mergesNoHistoriesThatUseTheSameTerm(int originalWriteCount, int cloneWriteCount) {
        startCluster(3);
        List<SimulatedNode> originals = List.copyOf(cluster.getNodes());
        originals.forEach(original -> startReplacement(original.getNodeId(), ReplacementDisk.COPY));
        originals.getFirst().getHost(SplitBrainProbe.SHARD_ID).deliverInput(ShardReplica::startDraining);
        resumeInPartition(originals);
        SplitBrainProbe cloneProbe = new SplitBrainProbe(cluster);
        IntStream.range(0, originalWriteCount).forEach(_ -> probe.assertServing(originals));
        IntStream.range(0, cloneWriteCount).forEach(_ -> cloneProbe.assertServing(cluster.getNodes()));

        SimulatedNode original = originals.getLast();
        assertEquals(getStatus(getNode(0)).term(), getStatus(original).term());
        original.crashProcess(false);
        original.startProcess();
        resumeInPartition(List.of(getNode(0), getNode(1), original));
        ReplicaStatus status = getStatus(original);
        assertFalse(status.verified(), status::toString);
        assertFalse(status.conflictingNodeIds().isEmpty(), status::toString);
    }

    private void checkReturnOfProcesses(int nodeCount, int firstNodeId, int replacedCount, ReplacementDisk disk) {
        startCluster(nodeCount);
        checkReturn(replaceProcesses(firstNodeId, replacedCount, disk));
    }

    private void checkReturn(List<SimulatedNode> oldMachines) {
        resumeInPartition(oldMachines);
        probe.assertServing(cluster.getNodes());
        assertFalse(probe.probeMachines(oldMachines));
        checkConvergenceWithout(oldMachines);
    }

    private void startCluster(int nodeCount) {
        cluster = new SimulatedCluster(
                1, new CounterApplication(), new ClusterOptions(nodeCount, 1, nodeCount, 1, 0.2, 0.2, SHARD_OPTIONS));
        probe = new SplitBrainProbe(cluster);
        probe.checkConvergence();
    }

    private List<SimulatedNode> replaceProcesses(int firstNodeId, int replacedCount, ReplacementDisk disk) {
        List<SimulatedNode> oldMachines = new ArrayList<>();
        for (int index = 0; index < replacedCount; index++) {
            oldMachines.add(
                    replaceProcess((firstNodeId + index) % cluster.getNodes().size(), disk));
        }
        return oldMachines;
    }

    /** Returns the old machine, which is paused, once the shard is healthy with the new one. */
    private SimulatedNode replaceProcess(int nodeId, ReplacementDisk disk) {
        SimulatedNode oldMachine = getNode(nodeId);
        oldMachine.pauseProcess();
        startReplacement(nodeId, disk);
        cluster.waitUntilHealthy(TIMEOUT_MS);
        return oldMachine;
    }

    private void startReplacement(int nodeId, ReplacementDisk disk) {
        DiskImage image = getNode(nodeId).copyDisk();
        SimulatedNode machine = cluster.replaceMachine(nodeId);
        disk.installOn(machine, image);
        machine.startProcess();
    }

    private void resumeInPartition(List<SimulatedNode> machines) {
        cluster.getNetwork().createPartition(machines, List.of());
        machines.forEach(SimulatedNode::resumeProcess);
        cluster.runFor(SETTLE_TIME_MS);
    }

    private void checkConvergenceWithout(List<SimulatedNode> oldMachines) {
        cluster.getNetwork().healPartitions();
        cluster.runFor(SETTLE_TIME_MS);
        oldMachines.forEach(SimulatedNode::destroyMachine);
        oldMachines.forEach(machine -> cluster.getNetwork().resetRoutes(machine.getNodeId()));
        cluster.runFor(SETTLE_TIME_MS);
        probe.checkConvergence();
    }

    private static ReplicaStatus getStatus(SimulatedNode machine) {
        return machine.getHost(SplitBrainProbe.SHARD_ID).findStatus().replica();
    }

    private SimulatedNode getNode(int nodeId) {
        return cluster.getNodes().get(nodeId);
    }
}
