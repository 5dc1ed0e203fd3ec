package io.hotshard.cluster.fuzz;

import static io.hotshard.cluster.fuzz.Fuzzer.STOPPED_CLOCK;
import static io.hotshard.cluster.fuzz.Fuzzer.encodeBytes;
import static io.hotshard.cluster.fuzz.Fuzzer.fuzzDecoder;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.cluster.RelayedConnection;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.RelayFrame.Kind;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.transport.relay.RelayHost;
import io.hotshard.transport.relay.RelayRouter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/**
 * Passes mutated RELAY frames through routers. A rejected frame has no effect. An accepted one stops circulating, and
 * gives neither the network nor a shard anything that it cannot handle.
 */
final class RelayFuzzTest implements RelayHost {
    private static final int NODE_COUNT = 4;
    private static final int MAX_HOP_COUNT = 4;
    private static final int MAX_FRAME_COUNT = MAX_HOP_COUNT * NODE_COUNT;
    private static final Directory DIRECTORY =
            new Directory(1, Collections.nCopies(NODE_COUNT, ""), List.of(List.of(0)), RangeMap.divideEqually(1));

    private final Map<Integer, RelayRouter> routersByNodeId = new TreeMap<>();
    private final List<Runnable> polls = new ArrayList<>();
    private final Queue<Runnable> deliveries = new ArrayDeque<>();
    private int effectCount;

    @Test
    void forwardsPeerFrame() {
        byte[] payload = encodeBytes(writer -> {
            for (int targetNodeId = 1; targetNodeId < NODE_COUNT; targetNodeId++) {
                writer.writeVarLong(0);
                writer.writeVarLong(targetNodeId);
                writer.writeByte(1);
                writer.writeByte(0);
                writer.writeBoolean(false);
                writer.writeSizedBytes(encodeBytes(frame -> Frames.writeHeader(frame, FrameType.LOANS, 0)));
            }
        });
        fuzzRouters(Kind.LINKS, payload, input -> getRouter(1).receivePeerFrame(0, input));
    }

    @Test
    void forwardsClientFrame() {
        byte[] payload = encodeBytes(writer -> {
            CallFrame.writeHeader(writer, 0, Priority.NORMAL, 1_000);
            CallFrame.writeCall(writer, 1, 100, 2, 3, 4, new byte[3]);
        });
        fuzzRouters(
                Kind.CLIENT_CALLS,
                payload,
                input -> getRouter(1).receiveClientFrame(new RelayedConnection(_ -> {}), input, error -> {
                    throw error;
                }));
    }

    @Override
    public PeerNetwork getNetwork() {
        return (nodeId, frame) -> {
            assertTrue(nodeId < NODE_COUNT, "a server has no link for nodeId=" + nodeId);
            recordFrame(FrameType.RELAY, frame);
            return deliveries.add(() -> getRouter(nodeId).receivePeerFrame(nodeId == 1 ? 0 : 1, frame));
        };
    }

    @Override
    public Driver createClientDriver(LongSupplier poll) {
        return createPeerDriver(poll);
    }

    @Override
    public Driver createPeerDriver(LongSupplier poll) {
        polls.add(() -> {
            var _ = poll.getAsLong();
        });
        return Runnable::run;
    }

    @Override
    public long getHeapLimitBytes() {
        return 24L << 20;
    }

    @Override
    public Catalog getCatalog() {
        return new Catalog(new Application() {
            @Override
            public List<Table<?>> getTables() {
                return List.of();
            }

            @Override
            public List<TransactionFunction<?, ?>> getFunctions() {
                return List.of();
            }
        });
    }

    @Override
    public Consumer<byte[]> openConnection(Consumer<byte[]> replySender, boolean isAdministrator) {
        return frame -> {
            recordFrame(Frames.getType(frame) == FrameType.EXPORT ? FrameType.EXPORT : FrameType.CALLS, frame);
            replySender.accept(
                    ReplyFrame.refuseFrame(frame, new CallError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, "")));
        };
    }

    @Override
    public void deliverLinkFrame(int sourceNodeId, byte[] frame) {
        assertTrue(sourceNodeId < NODE_COUNT, "a shard would answer nodeId=" + sourceNodeId);
        recordFrame(FrameType.LOANS, frame);
    }

    private void fuzzRouters(Kind kind, byte[] payload, Consumer<byte[]> receiver) {
        fuzzDecoder(new RelayFrame(kind, 0, 0, 0, payload).encodeFrame(), input -> {
            routersByNodeId.clear();
            polls.clear();
            deliveries.clear();
            effectCount = 0;
            try {
                receiver.accept(input);
            } catch (MalformedDataException e) {
                deliverAllFrames();
                assertEquals(0, effectCount, "effects of a rejected frame");
                throw e;
            }
            assertDoesNotThrow(this::deliverAllFrames, "a later node rejected what the first accepted");
        });
    }

    private void deliverAllFrames() {
        int deliveredCount = 0;
        for (int hopCount = 0; hopCount <= MAX_HOP_COUNT; hopCount++) {
            polls.forEach(Runnable::run);
            if (deliveries.isEmpty()) {
                return;
            }
            for (int frameCount = deliveries.size(); frameCount > 0; frameCount--) {
                deliveredCount++;
                assertTrue(
                        deliveredCount <= MAX_FRAME_COUNT, "one input causes more than frameCount=" + MAX_FRAME_COUNT);
                deliveries.remove().run();
            }
        }
        throw new AssertionError("a frame circulates for more than hopCount=" + MAX_HOP_COUNT);
    }

    private RelayRouter getRouter(int nodeId) {
        RelayRouter router = routersByNodeId.computeIfAbsent(
                nodeId,
                _ -> new RelayRouter(
                        nodeId, RelayRouter.DEFAULT_FRAMES_PER_SECOND, this, STOPPED_CLOCK, new SplittableRandom(1)));
        router.updateDirectory(DIRECTORY);
        return router;
    }

    private void recordFrame(FrameType expectedType, byte[] frame) {
        effectCount++;
        assertTrue(frame.length >= Frames.HEADER_BYTES, "length=" + frame.length);
        assertEquals(expectedType.ordinal(), frame[0]);
    }
}
