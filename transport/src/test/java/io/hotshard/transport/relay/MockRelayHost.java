package io.hotshard.transport.relay;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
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

    public record Key(long id) {}

    private static final PartitionKind KIND = PartitionKind.define("key");

    static final TransactionFunction<Key, Key> READ = defineFunction("read").reads((context, key) -> Result.ok(key));
    static final TransactionFunction<Key, Key> OTHER_READ =
            defineFunction("otherRead").reads((context, key) -> Result.ok(key));
    static final TransactionFunction<Key, Key> WRITE = defineFunction("write").writes((context, key) -> Result.ok(key));

    private static final Catalog CATALOG = new Catalog(new Application() {
        @Override
        public List<Table<?>> getTables() {
            return List.of();
        }

        @Override
        public List<TransactionFunction<?, ?>> getFunctions() {
            return List.of(READ, OTHER_READ, WRITE);
        }
    });

    final List<SentFrame> sentFrames = new ArrayList<>();
    int deliveredFrameCount;
    private final List<Runnable> polls = new ArrayList<>();
    private long nowNs = 1;

    private static TransactionFunction.Builder<Key, Key> defineFunction(String name) {
        return TransactionFunction.define(name, Key.class, Key.class).homeIn(KIND, Key::id);
    }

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
        return CATALOG;
    }

    @Override
    public Consumer<byte[]> openConnection(Consumer<byte[]> replySender, boolean isAdministrator) {
        throw new AssertionError("the node has no replica");
    }

    @Override
    public void deliverLinkFrame(int sourceNodeId, byte[] frame) {
        deliveredFrameCount++;
    }
}
