package io.hotshard.cluster.relay;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.Envelope;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.PeerNetwork;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** Merges the envelopes for each next node into one frame per interval. An idle stream adds no delay. */
final class MergedStreams {
    private static final int FULL_FRAME_BYTES = 128 * 1024;

    private static final class Stream {
        final int nodeId;
        final ByteWriter frame = new ByteWriter();
        long flushTimeNs = Long.MIN_VALUE;

        Stream(int nodeId) {
            this.nodeId = nodeId;
        }
    }

    private final PeerNetwork network;
    private final long intervalNs;
    private final Int2ObjectHashMap<Stream> streamsByNodeId = new Int2ObjectHashMap<>();
    private final List<Stream> unflushedStreams = new ArrayList<>();
    private long nextFlushNs = Long.MAX_VALUE;

    MergedStreams(PeerNetwork network, long intervalNs) {
        this.network = network;
        this.intervalNs = intervalNs;
    }

    /** An envelope that is not paced leaves with the next flush. */
    void addEnvelope(int nodeId, Envelope envelope, boolean paced) {
        Stream stream = streamsByNodeId.computeIfAbsent(nodeId, Stream::new);
        if (stream.frame.getLength() == 0) {
            Frames.writeHeader(stream.frame, FrameType.RELAY, Frames.NO_SHARD);
            unflushedStreams.add(stream);
        }
        envelope.encode(stream.frame);
        if (!paced || stream.frame.getLength() >= FULL_FRAME_BYTES) {
            stream.flushTimeNs = Long.MIN_VALUE;
        }
        nextFlushNs = Math.min(nextFlushNs, stream.flushTimeNs);
    }

    long getNextFlushNs() {
        return nextFlushNs;
    }

    void flushDueStreams(long nowNs) {
        nextFlushNs = Long.MAX_VALUE;
        unflushedStreams.removeIf(stream -> flushIfDue(stream, nowNs));
    }

    private boolean flushIfDue(Stream stream, long nowNs) {
        if (stream.flushTimeNs > nowNs) {
            nextFlushNs = Math.min(nextFlushNs, stream.flushTimeNs);
            return false;
        }
        network.sendFrame(stream.nodeId, stream.frame.toByteArray());
        stream.frame.clear();
        stream.flushTimeNs = nowNs + intervalNs;
        return true;
    }
}
