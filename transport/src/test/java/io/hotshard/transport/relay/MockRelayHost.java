package io.hotshard.transport.relay;

import io.hotshard.api.Catalog;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.protocol.RelayFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A node without replicas that records the RELAY frames of its router. */
final class MockRelayHost implements RelayHost, Clock {
    record SentFrame(int nodeId, RelayFrame frame) {}

    final List<SentFrame> sentFrames = new ArrayList<>();
    private final List<Runnable> polls = new ArrayList<>();
    private long nowNs = 1;

    void advanceMs(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            nowNs += 1_000_000;
            polls.forEach(Runnable::run);
        }
    }

    @Override
    public long getMonotonicNs() {
        return nowNs;
    }

    @Override
    public long getWallTimeMs() {
        throw new AssertionError("a relay needs no wall clock");
    }

    @Override
    public PeerNetwork getNetwork() {
        return (nodeId, frame) -> Frames.getType(frame) != FrameType.RELAY
                || sentFrames.add(new SentFrame(nodeId, RelayFrame.decodeFrame(frame)));
    }

    @Override
    public Driver createClientDriver(LongSupplier poll) {
        return createPeerDriver(poll);
    }

    @Override
    public Driver createPeerDriver(LongSupplier poll) {
        polls.add(() -> {
            long unused = poll.getAsLong();
        });
        return Runnable::run;
    }

    @Override
    public long getHeapLimitBytes() {
        return 24L << 20;
    }

    @Override
    public Catalog getCatalog() {
        throw new AssertionError("only a HIGH frame needs the catalog");
    }

    @Override
    public Consumer<byte[]> openConnection(Consumer<byte[]> replySender, boolean isAdministrator) {
        throw new AssertionError("the node has no replica");
    }

    @Override
    public void deliverLinkFrame(int sourceNodeId, byte[] frame) {
        throw new AssertionError("the node has no replica");
    }
}
