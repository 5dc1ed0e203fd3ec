package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.transport.StreamReceiver;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The replies of one batch, in the order of their calls' execution, so that adding one touches only sequential memory.
 * A run is a series of replies to one connection. Reusable.
 */
public final class ReplyBuffer {
    private static final int MAX_RETAINED_BYTES = 512 * 1024;

    private final int shardId;
    private ClientConnection[] connectionsByRun = new ClientConnection[16];
    private int[] startOffsetsByRun = new int[connectionsByRun.length];
    private int runCount;
    private @Nullable ClientConnection lastConnection;
    private final ByteWriter replies = new ByteWriter();
    private int replyCount;

    public ReplyBuffer(int shardId) {
        this.shardId = shardId;
    }

    boolean isEmpty() {
        return replyCount == 0;
    }

    int getReplyBytes() {
        return replies.getLength();
    }

    int getHeapBytes() {
        return replies.getArray().length;
    }

    public void addReply(ClientConnection connection, int callId, byte[] reply, int offset, int length) {
        if (connection != lastConnection) {
            startRun(connection);
        }
        ReplyFrame.writeReply(replies, callId, reply, offset, length);
        replyCount++;
    }

    int getReplyCount() {
        return replyCount;
    }

    /** Sends the replies outside their streams, and empties this buffer. */
    public void sendReplies() {
        Map<ClientConnection, ByteWriter> framesByConnection = new LinkedHashMap<>();
        for (int run = 0; run < runCount; run++) {
            ByteWriter frame = framesByConnection.computeIfAbsent(connectionsByRun[run], _ -> new ByteWriter());
            if (frame.getLength() == 0) {
                ReplyFrame.writeHeader(frame, shardId);
            }
            frame.writeBytes(replies.getArray(), getOffset(run), getLength(run));
        }
        framesByConnection.forEach((connection, frame) -> connection.sendFrame(frame.toByteArray()));
        clearReplies();
    }

    /** Adds the replies to the next answers of their streams, and empties this buffer. */
    void releaseReplies(StreamReceiver<ClientConnection> streams) {
        for (int run = 0; run < runCount; run++) {
            streams.addEncodedReplies(connectionsByRun[run], replies.getArray(), getOffset(run), getLength(run));
        }
        streams.releaseAnswers();
        clearReplies();
    }

    /** Sends error in place of every reply. */
    void failReplies(CallError error) {
        byte[] reply = error.encodeReply();
        ReplyBuffer failures = new ReplyBuffer(shardId);
        for (int run = 0; run < runCount; run++) {
            ByteReader reader = new ByteReader(replies.getArray(), getOffset(run), getLength(run));
            while (reader.hasRemaining()) {
                failures.addReply(connectionsByRun[run], reader.readInt(), reply, 0, reply.length);
                reader.skipBytes(reader.readLength());
            }
        }
        failures.sendReplies();
    }

    private void startRun(ClientConnection connection) {
        if (runCount == connectionsByRun.length) {
            connectionsByRun = Arrays.copyOf(connectionsByRun, 2 * runCount);
            startOffsetsByRun = Arrays.copyOf(startOffsetsByRun, 2 * runCount);
        }
        connectionsByRun[runCount] = connection;
        startOffsetsByRun[runCount++] = replies.getLength();
        lastConnection = connection;
    }

    private boolean isLastRun(int run) {
        return run == runCount - 1;
    }

    private int getOffset(int run) {
        return startOffsetsByRun[run];
    }

    private int getLength(int run) {
        return (isLastRun(run) ? replies.getLength() : getOffset(run + 1)) - getOffset(run);
    }

    private void clearReplies() {
        Arrays.fill(connectionsByRun, 0, runCount, null);
        runCount = 0;
        lastConnection = null;
        replyCount = 0;
        replies.clearAndTrim(MAX_RETAINED_BYTES);
    }

    /** Requires {@link #isEmpty}. */
    void trimBuffer(int maxBytes) {
        replies.clearAndTrim(maxBytes);
    }
}
