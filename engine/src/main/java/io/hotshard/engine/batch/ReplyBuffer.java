package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.ClientConnection;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.StreamStatus;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** The replies of one batch, as one frame per connection. Reusable. */
public final class ReplyBuffer {
    private static final int MAX_RETAINED_FRAME_BYTES = 64 * 1024;

    private static final class OpenFrame {
        final ByteWriter writer = new ByteWriter();
        int replyCount;
    }

    private final int shardId;
    private final IdentityHashMap<ClientConnection, OpenFrame> framesByConnection = new IdentityHashMap<>();
    private final List<ClientConnection> connections = new ArrayList<>();
    /** Parallel to connections; the frames beyond them are spare. */
    private final List<OpenFrame> frames = new ArrayList<>();
    /** Pairs of an arrival time and the number of consecutive replies whose calls arrived then. */
    private final LongArrayList arrivalRuns = new LongArrayList();

    private int replyBytes;
    private int batchIntervalUs;

    public ReplyBuffer(int shardId) {
        this.shardId = shardId;
    }

    boolean isEmpty() {
        return connections.isEmpty();
    }

    /** Returns the number of direct connections that have more than one reply. */
    int countBusyConnections() {
        int busyCount = 0;
        for (int index = 0; index < connections.size(); index++) {
            boolean direct = connections.get(index).getRelayIntervalNs() == 0;
            busyCount += direct && frames.get(index).replyCount > 1 ? 1 : 0;
        }
        return busyCount;
    }

    /** Returns the interval of a relayed connection, which is the same for all of them, or 0 if there is none. */
    long findRelayIntervalNs() {
        long intervalNs = 0;
        for (int index = 0; index < connections.size() && intervalNs == 0; index++) {
            intervalNs = connections.get(index).getRelayIntervalNs();
        }
        return intervalNs;
    }

    /** Sets the interval that this buffer's frames advertise. */
    void setBatchIntervalNs(long intervalNs) {
        batchIntervalUs = (int) (intervalNs / 1000);
    }

    int getReplyBytes() {
        return replyBytes;
    }

    public void addReply(
            ClientConnection connection, int callId, long arrivalNs, byte[] reply, int offset, int length) {
        OpenFrame frame = getFrame(connection);
        frame.replyCount++;
        ReplyFrame.writeReply(frame.writer, callId, reply, offset, length);
        replyBytes += length;
        int runEnd = arrivalRuns.size();
        if (runEnd > 0 && arrivalRuns.getLong(runEnd - 2) == arrivalNs) {
            arrivalRuns.setLong(runEnd - 1, arrivalRuns.getLong(runEnd - 1) + 1);
        } else {
            arrivalRuns.addLong(arrivalNs);
            arrivalRuns.addLong(1);
        }
    }

    void recordLatencies(PipelineStatistics statistics, long nowNs) {
        for (int index = 0; index < arrivalRuns.size(); index += 2) {
            statistics.recordLatency(nowNs - arrivalRuns.getLong(index), arrivalRuns.getLong(index + 1));
        }
    }

    /** Sends the replies and empties this buffer. */
    public void sendReplies() {
        for (int index = 0; index < connections.size(); index++) {
            connections.get(index).sendFrame(frames.get(index).writer.toByteArray());
        }
        framesByConnection.clear();
        connections.clear();
        frames.removeIf(frame -> frame.writer.getArray().length > MAX_RETAINED_FRAME_BYTES);
        arrivalRuns.clear();
        replyBytes = 0;
    }

    /** Sends error in place of every reply. */
    void failReplies(CallError error) {
        byte[] reply = error.encodeReply();
        for (int index = 0; index < connections.size(); index++) {
            ByteWriter failures = new ByteWriter();
            ReplyFrame.writeHeader(failures, shardId);
            for (ReplyFrame replies = new ReplyFrame(frames.get(index).writer.toByteArray());
                    replies.hasNextReply(); ) {
                replies.readNextReply();
                ReplyFrame.writeReply(failures, replies.getCallId(), reply, reply.length);
            }
            connections.get(index).sendFrame(failures.toByteArray());
        }
    }

    private OpenFrame getFrame(ClientConnection connection) {
        int connectionCount = connections.size();
        if (connectionCount > 0 && connections.get(connectionCount - 1) == connection) {
            return frames.get(connectionCount - 1);
        }
        OpenFrame frame = framesByConnection.get(connection);
        if (frame == null) {
            if (frames.size() == connectionCount) {
                frames.add(new OpenFrame());
            }
            frame = frames.get(connectionCount);
            frame.replyCount = 0;
            frame.writer.clear();
            ReplyFrame.writeHeader(frame.writer, shardId, new StreamStatus(false, false, 0, 0, 0, 0, batchIntervalUs));
            connections.add(connection);
            framesByConnection.put(connection, frame);
        }
        return frame;
    }
}
