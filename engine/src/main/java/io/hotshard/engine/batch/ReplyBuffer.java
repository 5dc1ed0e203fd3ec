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
import org.agrona.collections.LongArrayList;

/**
 * The replies of one batch, in the order of their calls' execution, so that adding one touches only sequential memory.
 * A run is a series of replies to calls that arrived together on one connection. Reusable.
 */
public final class ReplyBuffer {
    private static final int MAX_RETAINED_BYTES = 512 * 1024;
    // The fields of a run in runs.
    private static final int ARRIVAL_NS = 0;
    private static final int START_OFFSET = 1;
    private static final int FIRST_REPLY_INDEX = 2;
    private static final int FIELD_COUNT = 3;

    private final int shardId;
    private final List<ClientConnection> connectionsByRun = new ArrayList<>();
    private final LongArrayList runs = new LongArrayList();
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

    public void addReply(
            ClientConnection connection, int callId, long arrivalNs, byte[] reply, int offset, int length) {
        int lastRun = connectionsByRun.size() - 1;
        if (lastRun < 0 || connectionsByRun.get(lastRun) != connection || getField(lastRun, ARRIVAL_NS) != arrivalNs) {
            connectionsByRun.add(connection);
            startRun(arrivalNs);
        }
        ReplyFrame.writeReply(replies, callId, reply, offset, length);
        replyCount++;
    }

    void recordLatencies(PipelineStatistics statistics, long nowNs) {
        for (int run = 0; run < connectionsByRun.size(); run++) {
            long endIndex = isLastRun(run) ? replyCount : getField(run + 1, FIRST_REPLY_INDEX);
            statistics.recordLatency(nowNs - getField(run, ARRIVAL_NS), endIndex - getField(run, FIRST_REPLY_INDEX));
        }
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
                failures.addReply(connectionsByRun.get(run), reader.readInt(), 0, reply, 0, reply.length);
                reader.skipBytes(reader.readLength());
            }
        }
        failures.sendReplies();
    }

    private void startRun(long arrivalNs) {
        runs.addLong(arrivalNs);
        runs.addLong(replies.getLength());
        runs.addLong(replyCount);
    }

    private boolean isLastRun(int run) {
        return run == connectionsByRun.size() - 1;
    }

    private int getOffset(int run) {
        return (int) getField(run, START_OFFSET);
    }

    private int getLength(int run) {
        return (isLastRun(run) ? replies.getLength() : getOffset(run + 1)) - getOffset(run);
    }

    private long getField(int run, int field) {
        return runs.getLong(run * FIELD_COUNT + field);
    }

    private void clearReplies() {
        connectionsByRun.clear();
        runs.clear();
        replyCount = 0;
        replies.clear();
        if (replies.getArray().length > MAX_RETAINED_BYTES) {
            replies = new ByteWriter();
        }
    }
}
