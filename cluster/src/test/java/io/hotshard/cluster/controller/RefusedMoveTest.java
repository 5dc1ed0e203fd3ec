package io.hotshard.cluster.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The destination of a move has no space for it. */
final class RefusedMoveTest {
    private static final int GENERAL_NODE_COUNT = 6;
    private static final String PARTITION = "event:1";
    private static final long HASH = Isolation.hashPartition(PARTITION);

    private final PolicyModel model = new PolicyModel(
            IntStream.range(0, GENERAL_NODE_COUNT + 3)
                    .mapToObj(nodeId -> PolicyModel.createNode(nodeId, nodeId >= GENERAL_NODE_COUNT))
                    .toList(),
            GENERAL_NODE_COUNT);

    @BeforeEach
    void collectReports() {
        model.runFor(1);
    }

    @Test
    void endsRefusedIsolationAndAcceptsItsRepetition() {
        model.refusesMoves = true;
        model.applyCommand(new Command.Isolate(PARTITION));
        model.runFor(5);
        assertNull(model.state.findIsolatingShard(HASH));
        assertTrue(model.state.isPartitionPlaced(HASH));

        model.refusesMoves = false;
        model.applyCommand(new Command.Isolate(PARTITION));
        model.runFor(5);
        assertTrue(getOwner().isIsolatedByOperator());
    }

    @Test
    void doublesDelayBetweenRefusedAutomaticIsolations() {
        model.refusesMoves = true;
        model.hotPartition = PARTITION;
        model.busyPercents.put(getOwner().getDataNodeIds().getFirst(), 90);

        int attemptCount = 0;
        for (int second = 0; second < 1000; second++) {
            model.runFor(1);
            attemptCount += getOwner().outgoingMove() == null ? 0 : 1;
        }

        // The delays are 60, 120, 240 and 480 s.
        assertEquals(5, attemptCount);
    }

    @Test
    void returnsPartitionToSmallestShardAfterRefusal() {
        int smallestShardId = (getOwner().shardId() + 1) % GENERAL_NODE_COUNT;
        IntStream.range(0, GENERAL_NODE_COUNT)
                .forEach(shardId -> model.rowBytesByShardId.put(shardId, shardId == smallestShardId ? 900L : 1000L));
        model.applyCommand(new Command.Isolate(PARTITION));
        model.runFor(5);
        model.refusesMoves = true;
        model.applyCommand(new Command.EndIsolation(PARTITION));
        model.runFor(5);
        assertFalse(getOwner().hasOperation());

        model.refusesMoves = false;
        model.applyCommand(new Command.EndIsolation(PARTITION));
        model.runFor(5);
        assertEquals(smallestShardId, getOwner().shardId());
    }

    @Test
    void isolatesPartitionOnItsShardAfterRefusedReturn() {
        model.applyCommand(new Command.Isolate(PARTITION));
        model.runFor(5);
        int shardId = getOwner().shardId();
        int shardCount = model.state.getDataShards().size();
        model.refusesMoves = true;
        model.applyCommand(new Command.EndIsolation(PARTITION));
        model.runFor(5);

        model.applyCommand(new Command.Isolate(PARTITION));

        assertEquals(shardCount, model.state.getDataShards().size());
        for (int second = 0; second < 200; second++) {
            assertTrue(model.state.isPartitionPlaced(HASH));
            model.runFor(1);
        }
        assertEquals(shardId, getOwner().shardId());
        assertTrue(getOwner().isIsolatedByOperator());
    }

    @ParameterizedTest(name = "refusesMoves={0}")
    @ValueSource(booleans = {false, true})
    void isolatesPartitionAgainDuringItsReturn(boolean refusesMoves) {
        model.applyCommand(new Command.Isolate(PARTITION));
        model.runFor(5);
        int shardId = getOwner().shardId();
        model.refusesMoves = refusesMoves;
        model.applyCommand(new Command.EndIsolation(PARTITION));
        model.runFor(1);
        assertNotNull(getOwner().outgoingMove());

        model.applyCommand(new Command.Isolate(PARTITION));
        assertFalse(model.state.isPartitionPlaced(HASH));
        model.runFor(5);

        assertTrue(model.state.isPartitionPlaced(HASH));
        assertEquals(shardId, getOwner().shardId());
    }

    private ShardRecord getOwner() {
        return model.state.getOwner(HASH);
    }
}
