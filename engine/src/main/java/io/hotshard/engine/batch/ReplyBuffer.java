package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.transport.StreamReceiver;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;

/**
 * The replies of one batch, in the order of their calls' execution, so that adding one touches only sequential memory.
 * A run is a series of replies to one connection. Reusable.
 */
public final class ReplyBuffer {
    private static final int MAX_RETAINED_BYTES = 512 * 1024;

    private final int shardId;
    private final List<ClientConnection> connectionsByRun = new ArrayList<>();
    private final IntArrayList startOffsetsByRun = new IntArrayList();
    private ByteWriter replies = new ByteWriter();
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

    public void addReply(ClientConnection connection, int callId, byte[] reply, int offset, int length) {
        int lastRun = connectionsByRun.size() - 1;
        if (lastRun < 0 || connectionsByRun.get(lastRun) != connection) {
            connectionsByRun.add(connection);
            startOffsetsByRun.addInt(replies.getLength());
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
        for (int run = 0; run < connectionsByRun.size(); run++) {
            ByteWriter frame = framesByConnection.computeIfAbsent(connectionsByRun.get(run), _ -> new ByteWriter());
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
        for (int run = 0; run < connectionsByRun.size(); run++) {
            streams.addEncodedReplies(connectionsByRun.get(run), replies.getArray(), getOffset(run), getLength(run));
        }
        streams.releaseAnswers();
        clearReplies();
    }

    /** Sends error in place of every reply. */
    void failReplies(CallError error) {
        byte[] reply = error.encodeReply();
        ReplyBuffer failures = new ReplyBuffer(shardId);
        for (int run = 0; run < connectionsByRun.size(); run++) {
            ByteReader reader = new ByteReader(replies.getArray(), getOffset(run), getLength(run));
            while (reader.hasRemaining()) {
                failures.addReply(connectionsByRun.get(run), reader.readInt(), reply, 0, reply.length);
                reader.skipBytes(reader.readLength());
            }
        }
        failures.sendReplies();
    }

    private boolean isLastRun(int run) {
        return run == connectionsByRun.size() - 1;
    }

    private int getOffset(int run) {
        return startOffsetsByRun.getInt(run);
    }

    private int getLength(int run) {
        return (isLastRun(run) ? replies.getLength() : getOffset(run + 1)) - getOffset(run);
    }

    private void clearReplies() {
        connectionsByRun.clear();
        startOffsetsByRun.clear();
        replyCount = 0;
        replies.clear();
        if (replies.getArray().length > MAX_RETAINED_BYTES) {
            replies = new ByteWriter();
        }
    }
}
