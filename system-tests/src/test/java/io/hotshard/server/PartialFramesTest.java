package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Binary connections each send all but the last four bytes of a frame of the largest size. */
final class PartialFramesTest {
    private static final int CONNECTION_COUNT = 200;
    private static final int MAX_OPEN_COUNT = 128;

    @TempDir
    private Path directory;

    private final List<FrameSocket> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() throws IOException {
        for (FrameSocket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void closesTheConnectionsThatHaveWaitedLongest() throws IOException, InterruptedException {
        byte[] partialFrame = Arrays.copyOf(
                FrameSocket.createEmptyFrame(FrameType.DIRECTORY_REQUEST, Frames.NO_SHARD),
                Frames.MAX_CLIENT_FRAME_BYTES - Integer.BYTES);
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of(), null).startAllNodes()) {
            for (int count = 0; count < CONNECTION_COUNT; count++) {
                sockets.add(FrameSocket.connectClient(cluster.file, cluster.file.token()));
                sockets.getLast().sendBytes(Frames.MAX_CLIENT_FRAME_BYTES, partialFrame);
            }

            long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
            while (cluster.admin.getNodeStatus(0).clientConnectionCount() > MAX_OPEN_COUNT) {
                assertTrue(System.nanoTime() - deadlineNs < 0, "the node keeps all incomplete frames");
                Thread.sleep(10);
            }

            // The length field completes the frame.
            sockets.getLast().sendBytes(0, new byte[0]);
            assertEquals(FrameType.DIRECTORY, Frames.getType(sockets.getLast().receiveFrame()));
        }
    }
}
