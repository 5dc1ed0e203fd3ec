package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.cluster.UnreadableReplicaPolicy;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.server.config.ClusterConfig;
import io.hotshard.server.config.Credentials;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Transport;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Passes frames of 1 MiB to a blocked loop, and counts those that wait for it. */
final class HandOffLimitTest {
    private static final int FRAME_BYTES = 1 << 20;
    private static final int FRAME_COUNT = 2048;
    private static final int REPLICA_COUNT = 32;
    private static final int MAX_QUEUED_FRAME_COUNT = 256;

    private final NodeLoops loops = new NodeLoops("test", 1);
    private final CompletableFuture<Void> testEnd = new CompletableFuture<>();
    private final FrameRouter router = new FrameRouter(0, (_, _, _) -> {});

    @BeforeEach
    void blockLoop() {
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
            ReplicaHost.Opener opener = _ -> {
                throw new AssertionError("the replica is never opened");
            };
            router.addReplica(new ReplicaHost(
                    shardId,
                    "test",
                    loops.getPeerLoop(),
                    new MemoryFileSystem(1),
                    opener,
                    new UnreadableReplicaPolicy(200),
                    new CompletableFuture<>()));
        }

        for (int shardId = 0; shardId < REPLICA_COUNT; shardId++) {
            byte[] frame = createFrame(shardId);
            for (int count = 0; count < FRAME_COUNT / REPLICA_COUNT; count++) {
                router.routePeerFrame(1, null, frame);
            }
        }

        assertQueuedFramesBounded(DroppedFrames.Reason.RECEIVE_QUEUE_FULL);
    }

    @Test
    void boundsFramesForAllPeers() {
        ClusterConfig cluster =
                ClusterConfig.createCluster(List.of(NodeAddress.parseAddress("127.0.0.1:1")), 1, 1, Transport.LOOPBACK);
        NodeConfig config = new NodeConfig(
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
        PeerLinks peers = new PeerLinks("test", config, null, loops, router, () -> null, new InjectedFaults());
        byte[] frame = createFrame(0);

        for (int count = 0; count < FRAME_COUNT; count++) {
            peers.sendFrame(1 + count % REPLICA_COUNT, frame);
        }

        assertQueuedFramesBounded(DroppedFrames.Reason.SEND_QUEUE_FULL);
    }

    private void assertQueuedFramesBounded(DroppedFrames.Reason reason) {
        long queuedCount = FRAME_COUNT - router.getDroppedFrames().getFrameCount(reason);
        assertTrue(queuedCount > 0 && queuedCount <= MAX_QUEUED_FRAME_COUNT, "queuedCount=" + queuedCount);
    }

    private static byte[] createFrame(int shardId) {
        ByteWriter frame = new ByteWriter();
        Frames.writeHeader(frame, FrameType.REPLICATION, shardId);
        frame.reserveBytes(FRAME_BYTES - frame.getLength());
        return frame.toByteArray();
    }
}
