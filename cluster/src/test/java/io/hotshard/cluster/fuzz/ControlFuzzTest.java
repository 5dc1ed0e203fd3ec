package io.hotshard.cluster.fuzz;

import static io.hotshard.cluster.fuzz.Fuzzer.STOPPED_CLOCK;
import static io.hotshard.cluster.fuzz.Fuzzer.fuzzDecoder;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.Placement;
import io.hotshard.cluster.ReplicaLayout;
import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.agent.NodeAgent;
import io.hotshard.cluster.agent.NodeHost;
import io.hotshard.cluster.agent.RetransmissionRates;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.cluster.tree.ControlMessage;
import io.hotshard.cluster.tree.LeaderReport;
import io.hotshard.cluster.tree.NodeReport;
import io.hotshard.cluster.tree.Summary;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.ShardRange;
import io.hotshard.replication.CommitPoint;
import io.hotshard.replication.Timeline;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Passes mutated CONTROL frames to an agent. A rejected frame has no effect, and no frame makes the agent fail. */
final class ControlFuzzTest {
    /** Node 0 then has a child in the control tree. */
    private static final int NODE_COUNT = 11;

    private static final int CHILD_NODE_ID = 10;
    private static final byte[] VALUE = {1, 2, 3};
    private static final ControlOptions OPTIONS = ControlOptions.createDefault(1L << 32);
    private static final ClusterState INITIAL_STATE = Placement.createInitialState(
            IntStream.range(0, NODE_COUNT).mapToObj(ControlFuzzTest::createNode).toList(),
            2,
            ReplicaLayout.createConsecutive(NODE_COUNT, 3));

    private int sentFrameCount;

    static List<ControlMessage> createMessages() {
        ShardRecord shard = INITIAL_STATE.getShard(1);
        ShardRecord changedShard = shard.withDataNodes(List.of(1, 2, NODE_COUNT))
                .withOutgoingMove(new ShardRange(5, 7, 0))
                .withIsolation(new Isolation("event:42", true));
        LeaderReport leader = new LeaderReport(
                1,
                CHILD_NODE_ID,
                2,
                3,
                List.of(1, 2),
                List.of(1),
                true,
                shard.ranges(),
                new ShardRange(5, 7, 0),
                List.of(2),
                new LeaderReport.Load(1, 2, List.of(new PartitionRate("event:42", 3))));
        var query = new ControlMessage.RemovalQuery(1, new CommitPoint(new Timeline(2, 3), 4));
        return List.of(
                new ControlMessage.Poll(true, 1, 2, 3),
                new ControlMessage.Report(
                        false,
                        1,
                        2,
                        3,
                        new Summary(List.of(CHILD_NODE_ID), 1, List.of("name")),
                        List.of(new NodeReport(
                                CHILD_NODE_ID,
                                2,
                                3,
                                4,
                                5,
                                6,
                                3_000,
                                List.of(1),
                                List.of(leader),
                                List.of(new NodeReport.Retransmissions("a", 7))))),
                new ControlMessage.Update(
                        new StateDelta(
                                1,
                                2,
                                List.of(createNode(NODE_COUNT)),
                                List.of(changedShard),
                                List.of(new SettingRecord("name", 2, VALUE, false))),
                        0),
                new ControlMessage.CompressedUpdate(
                        new StateDelta(
                                        ClusterState.INITIAL_VERSION,
                                        2,
                                        List.of(createNode(NODE_COUNT)),
                                        List.of(changedShard),
                                        List.of())
                                .encodeBytes(ClusterVersions.V2),
                        0),
                new ControlMessage.UpdateRequest(0),
                query,
                new ControlMessage.RemovalConfirmation(query),
                new ControlMessage.LostRecords(
                        false, new StateDelta(1, 2, List.of(), List.of(changedShard), List.of())),
                new ControlMessage.CommandRequest(1, new Command.RemoveNode(1).encodeBytes()),
                new ControlMessage.CommandReply(1, 2, "refused"));
    }

    static List<Command> createCommands() {
        return List.of(
                new Command.AddNode(createNode(NODE_COUNT)),
                new Command.RemoveNode(1),
                new Command.Isolate("event:42"),
                new Command.IsolatePartitions(List.of(new PartitionRate("event:42", 1_000)), 0, false, false),
                new Command.EndIsolation("event:42"),
                new Command.PutSetting("name", VALUE, 1));
    }

    @ParameterizedTest
    @MethodSource("createMessages")
    void handlesMessage(ControlMessage message) {
        fuzzDecoder(message.encodeFrame(), input -> {
            NodeAgent agent = assertDoesNotThrow(this::createAgent);
            agent.poll();
            sentFrameCount = 0;
            try {
                agent.receiveFrame(CHILD_NODE_ID, input);
            } catch (MalformedDataException e) {
                assertSame(INITIAL_STATE, agent.getState());
                assertEquals(0, sentFrameCount);
                throw e;
            }
            assertDoesNotThrow(() -> {
                agent.poll();
                useState(agent.getState());
            });
        });
    }

    @ParameterizedTest
    @MethodSource("createCommands")
    void decodesCommand(Command command) {
        fuzzDecoder(command.encodeBytes(), Command::decodeBytes);
    }

    /** Does what a server and its clients do with a new state. */
    private static void useState(ClusterState state) {
        Directory directory = Directory.decodeFrame(state.getDirectory().encodeFrame());
        for (ShardRange range : directory.getRangeMap().getRanges()) {
            assertEquals(range.shardId(), state.getOwner(range.firstHash()).shardId());
            state.isPartitionPlaced(range.firstHash());
        }
        for (ShardRecord shard : state.getShards()) {
            shard.replicas()
                    .getNodeIds()
                    .forEach(
                            nodeId -> assertEquals(nodeId, state.getNode(nodeId).nodeId()));
        }
    }

    private NodeAgent createAgent() throws IOException {
        ShardEnvironment environment = new ShardEnvironment(
                (_, _) -> {
                    sentFrameCount++;
                    return true;
                },
                new ManualDisk(new MemoryFileSystem(1)),
                STOPPED_CLOCK,
                new SplittableRandom(1));
        return new NodeAgent(0, INITIAL_STATE, OPTIONS, environment, new IdleHost());
    }

    private static NodeRecord createNode(int nodeId) {
        String host = "h" + nodeId;
        return new NodeRecord(nodeId, host + ":1", "http://" + host, host, host, false, NodeRecord.State.ACTIVE);
    }

    private static final class IdleHost implements NodeHost {
        @Override
        public void executeTask(Runnable task) {}

        @Override
        public FileSystem getReplicaFiles(int shardId) {
            return new MemoryFileSystem(1);
        }

        @Override
        public void openReplica(int shardId, boolean isArbiter) {}

        @Override
        public void closeReplica(int shardId, Runnable onClosed) {}

        @Override
        public void submitToReplica(int shardId, Consumer<ShardReplica> action) {}

        @Override
        public void applyState(ClusterState state) {}

        @Override
        public void applySetting(SettingRecord setting, Runnable onApplied) {}

        @Override
        public boolean isDiskStalled() {
            return false;
        }

        @Override
        public int getCpuSpeed() {
            return 0;
        }

        @Override
        public RetransmissionRates getRetransmissionRates() {
            return new RetransmissionRates();
        }

        @Override
        public int getClusterVersion() {
            return ClusterVersions.SUPPORTED.latest();
        }

        @Override
        public int measureBusyPercent() {
            return 0;
        }
    }
}
