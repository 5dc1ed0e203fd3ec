package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.net.SystemClock;
import io.hotshard.cluster.node.DroppedFrames;
import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.cluster.node.FrameRouter;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.cluster.node.ReplicaDriver;
import io.hotshard.cluster.node.ReplicaLifecycle;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.server.access.TokenAuthority;
import io.hotshard.server.config.ClusterConfig;
import io.hotshard.server.config.Credentials;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Transport;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.transport.relay.RelayRouter;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Passes frames of 1 MiB to a blocked loop, and counts those that wait for it. */
final class BlockedLoopTest {
    private static final int FRAME_BYTES = 1 << 20;
    private static final int FRAME_COUNT = 2048;
    private static final int REPLICA_COUNT = 32;

    private final NodeLoops loops = new NodeLoops("test", 1);
    private final CompletableFuture<Void> testEnd = new CompletableFuture<>();
    private final MemoryBudget budget = MemoryBudget.createDefault();
    private final FrameRouter router = new FrameRouter(0, budget.getHeap(), (_, _, _) -> {}, (_, _) -> {});
    private final PeerLinks peers =
            new PeerLinks("test", createConfig(), null, loops, new InjectedFaults(), ClusterVersions.V1, _ -> {});
    private final FrameDispatcher dispatcher = new FrameDispatcher(
            0,
            RelayRouter.DEFAULT_FRAMES_PER_SECOND,
            budget.getHeap(),
            peers,
            router,
            () -> null,
            SystemClock.INSTANCE,
            new SplittableRandom(1));

    @BeforeEach
    void blockLoop() {
        peers.attachDispatcher(dispatcher, budget, new TokenAuthority("application", "admin"));
        loops.getPeerLoop().execute(testEnd::join);
    }

    @AfterEach
    void stopLoop() {
        testEnd.complete(null);
        loops.stopLoops();
    }

    @Test
    void boundsReceivedFramesOfAllReplicas() {
        for (int shardId = 0; shardId < REPLICA_COUNT; shardId++) {
            ReplicaDriver.Opener opener = _ -> {
                throw new AssertionError("the replica is never opened");
            };
            LoopReplicaDriver driver = new LoopReplicaDriver(
                    "test", loops.getPeerLoop(), new MemoryFileSystem(1), (_, _) -> null, new CompletableFuture<>());
            router.addReplica(new ReplicaLifecycle(shardId, driver, SystemClock.INSTANCE, 200, _ -> null, opener));
        }

        for (int shardId = 0; shardId < REPLICA_COUNT; shardId++) {
            byte[] frame = createFrame(shardId);
            for (int count = 0; count < FRAME_COUNT / REPLICA_COUNT; count++) {
                dispatcher.receivePeerFrame(1, null, frame);
            }
        }

        assertQueuedFramesBounded(DroppedFrames.Reason.RECEIVE_QUEUE_FULL, HeapPool.RECEIVED_PEER_FRAMES);
    }

    @Test
    void boundsFramesForAllPeers() {
        byte[] frame = createFrame(0);

        for (int count = 0; count < FRAME_COUNT; count++) {
            peers.sendFrame(1 + count % REPLICA_COUNT, frame);
        }

        assertQueuedFramesBounded(DroppedFrames.Reason.SEND_QUEUE_FULL, HeapPool.OUTGOING_PEER_FRAMES);
    }

    private void assertQueuedFramesBounded(DroppedFrames.Reason reason, HeapPool pool) {
        long maxQueuedCount = budget.getLimitBytes(pool) / FRAME_BYTES + REPLICA_COUNT;
        long queuedCount = FRAME_COUNT - dispatcher.getDroppedFrames().getFrameCount(reason);
        assertTrue(queuedCount > 0 && queuedCount <= maxQueuedCount, "queuedCount=" + queuedCount);
    }

    private static NodeConfig createConfig() {
        ClusterConfig cluster =
                ClusterConfig.createCluster(List.of(NodeAddress.parseAddress("127.0.0.1:1")), 1, 1, Transport.LOOPBACK);
        return new NodeConfig(
                NodeConfig.VERSION,
                0,
                "data",
                null,
                null,
                null,
                Map.of(),
                Credentials.generateCredentials(),
                cluster,
                null);
    }

    private static byte[] createFrame(int shardId) {
        ByteWriter frame = new ByteWriter();
        Frames.writeHeader(frame, FrameType.REPLICATION, shardId);
        frame.reserveBytes(FRAME_BYTES - frame.getLength());
        return frame.toByteArray();
    }
}
