package io.hotshard.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A receiver's replies take bounded memory, however many streams it has. */
final class ReplyMemoryTest {
    private static final int STREAM_COUNT = 4_000;
    private static final long MAX_BYTES = 100 << 20;

    private static final class Connection implements StreamConnection {
        int frameCount;

        @Override
        public void sendFrame(byte[] frame) {
            frameCount++;
        }

        @Override
        public boolean isWritable() {
            return true;
        }
    }

    private final StreamReceiver<Connection> receiver = new StreamReceiver<>(0, 1 << 20, functionId -> false);
    private final List<Connection> connections =
            Stream.generate(Connection::new).limit(STREAM_COUNT).toList();

    @Test
    void keepsNoLargeArrayForEachStream() {
        long initialBytes = measureLiveBytes();
        addReplies(100_000);
        long retainedBytes = measureLiveBytes() - initialBytes;
        assertEquals(STREAM_COUNT, receiver.getStreamCount());
        assertEquals(0, countUnansweredConnections());
        assertTrue(retainedBytes < MAX_BYTES, "retainedBytes=" + retainedBytes);
    }

    @Test
    void delaysFewBytesToLimitTheRateOfAnswers() {
        int replyBytes = 60_000;
        receiver.setIntervalNs(10_000_000);
        addReplies(replyBytes);
        long delayedBytes = countUnansweredConnections() * replyBytes;
        assertTrue(delayedBytes < MAX_BYTES, "delayedBytes=" + delayedBytes);
    }

    private void addReplies(int replyBytes) {
        byte[] reply = new byte[replyBytes];
        for (Connection connection : connections) {
            receiver.addReply(connection, 1, reply, 0, reply.length);
            receiver.poll(0);
        }
    }

    private long countUnansweredConnections() {
        return connections.stream()
                .filter(connection -> connection.frameCount == 0)
                .count();
    }

    private static long measureLiveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
