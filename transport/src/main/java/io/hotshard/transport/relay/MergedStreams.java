package io.hotshard.transport.relay;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RelayFrame;
import java.util.ArrayList;
import java.util.List;

/** Merges the link frames for each next node into one RELAY frame per interval. */
final class MergedStreams {
    private static final int FULL_FRAME_BYTES = 128 * 1024;
    /** The interval per relay. It limits a busy node to 4,000 merged frames a second in each direction. */
    private static final long INTERVAL_PER_RELAY_NS = 250_000;

    /** Exceeds the time between two bursts of a congested node's frames. */
    private static final long MAX_HOLD_NS = 30_000_000;

    private static final class Stream {
        final int nodeId;
        final ByteWriter payload = new ByteWriter();
        long flushTimeNs = Long.MIN_VALUE;

        Stream(int nodeId) {
            this.nodeId = nodeId;
        }
    }

    private final RelayContext context;
    private final RelaySelector relays;
    private final NodeTable<Stream> streams = new NodeTable<>(Stream::new);
    private final List<Stream> unflushedStreams = new ArrayList<>();

    MergedStreams(RelayContext context, RelaySelector relays) {
        this.relays = relays;
        this.context = context;
    }

    /** A frame that is not paced leaves with the next flush. */
    void addFrame(int nodeId, RoutedLinkFrame frame, boolean paced, long nowNs) {
        Stream stream = streams.getValue(nodeId);
        if (stream.payload.getLength() == 0) {
            unflushedStreams.add(stream);
        }
        frame.encode(stream.payload);
        if (stream.payload.getLength() >= FULL_FRAME_BYTES) {
            unflushedStreams.remove(stream);
            flushStream(stream, nowNs);
        } else if (!paced) {
            stream.flushTimeNs = Long.MIN_VALUE;
        }
    }

    /** Adds a frame that waits for an explicit flush, or for another frame to nodeId. */
    void holdFrame(int nodeId, RoutedLinkFrame frame, long nowNs) {

        Stream stream = streams.getValue(nodeId);
        if (stream.payload.getLength() == 0) {
            stream.flushTimeNs = Math.max(stream.flushTimeNs, nowNs + MAX_HOLD_NS);
        }
        addFrame(nodeId, frame, true, nowNs);
    }

    private long getIntervalNs() {
        return INTERVAL_PER_RELAY_NS * context.directory.getMaxRelayCount();
    }

    void flushAllStreams(long nowNs) {
        unflushedStreams.forEach(stream -> flushStream(stream, nowNs));
        unflushedStreams.clear();
    }

    /** Returns when the next stream is due, or Long.MAX_VALUE. */
    long flushDueStreams(long nowNs) {
        unflushedStreams.removeIf(stream -> flushIfDue(stream, nowNs));
        long nextFlushNs = Long.MAX_VALUE;
        for (Stream stream : unflushedStreams) {
            nextFlushNs = Math.min(nextFlushNs, stream.flushTimeNs);
        }
        return nextFlushNs;
    }

    private boolean flushIfDue(Stream stream, long nowNs) {
        if (stream.flushTimeNs > nowNs) {
            return false;
        }
        flushStream(stream, nowNs);
        return true;
    }

    void flushStream(int nodeId, long nowNs) {
        Stream stream = streams.getValue(nodeId);
        if (unflushedStreams.remove(stream)) {
            flushStream(stream, nowNs);
        }
    }

    private void flushStream(Stream stream, long nowNs) {
        RelayFrame frame = new RelayFrame(
                RelayFrame.Kind.LINKS, Frames.NO_SHARD, 0, relays.getReportedLoad(nowNs), stream.payload.toByteArray());
        context.sendFrame(stream.nodeId, frame.encodeFrame());
        stream.payload.clear();
        stream.flushTimeNs = nowNs + getIntervalNs();
    }
}
