package io.hotshard.engine.execution;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.SipFingerprints;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LookaheadDecoderTest {
    private static final int LARGE_CALL_COUNT = 1000;
    private static final int INVALID_CALL_ID = 500;
    private static final PartitionKind ITEM = PartitionKind.define("item");
    private static final TransactionFunction<Item, Empty> FUNCTION = TransactionFunction.define(
                    "writeItem", Item.class, Empty.class)
            .homeIn(ITEM, Item::itemId)
            .alsoAccesses(ITEM, item -> item.itemId() + 1)
            .writes((_, _) -> Result.ok());

    public record Item(long itemId) {
        public Item {
            if (itemId == INVALID_CALL_ID) {
                throw new InvalidArgumentException("itemId=" + itemId + " is invalid");
            }
        }
    }

    private final AtomicLong retryRequestCount = new AtomicLong();
    private final Catalog catalog = createCatalog();
    private final List<Runnable> tasks = new ArrayList<>();
    private final LookaheadDecoder decoder = new LookaheadDecoder(tasks::add, null);

    @Test
    void returnsEachValidCallOnceTheDecoderThreadHasRun() {
        CallFrame frame = offerFrame(LARGE_CALL_COUNT);
        assertNull(findNextCall(catalog, frame));
        tasks.getFirst().run();

        for (int callId = 1; callId < LARGE_CALL_COUNT; callId++) {
            if (callId == INVALID_CALL_ID) {
                assertNull(findNextCall(catalog, frame));
            } else {
                assertNextCall(callId, frame);
            }
        }
    }

    @Test
    void ignoresCallsOfEarlierCatalog() {
        CallFrame frame = offerFrame(LARGE_CALL_COUNT);
        tasks.getFirst().run();

        assertNextCall(0, frame);
        assertNull(findNextCall(createCatalog(), frame));
    }

    /** The executor decodes an invalid call again, and only its answer may use up a retry. */
    @Test
    void usesUpNoRetryOfInvalidCall() {
        CallFrame frame = offerFrame(LARGE_CALL_COUNT);
        tasks.getFirst().run();

        assertNextCall(0, frame);
        assertEquals(0, retryRequestCount.get());
    }

    @Test
    void submitsNoSmallFrame() {
        assertNull(findNextCall(catalog, offerFrame(10)));
        assertEquals(0, tasks.size());
    }

    @Test
    void limitsBytesOfQueuedAndOfServedFrames() {
        CallFrame firstFrame = offerFrame(LARGE_CALL_COUNT);
        int frameBytes = firstFrame.getUnreadBytes();
        int maxFrameCount = LookaheadDecoder.MAX_TOTAL_BYTES / frameBytes;
        List<CallFrame> laterFrames = Stream.generate(() -> offerFrame(LARGE_CALL_COUNT))
                .limit(maxFrameCount)
                .toList();
        CallFrame lastFrame = laterFrames.getLast();
        assertEquals(Math.ceilDiv(LookaheadDecoder.MAX_TOTAL_BYTES / 2, frameBytes), tasks.size());

        laterFrames.forEach(frame -> assertNull(findNextCall(catalog, frame)));
        assertEquals(maxFrameCount, tasks.size());

        while (firstFrame.hasNextCall()) {
            firstFrame.readNextCall();
        }
        decoder.removeFinishedFrames();
        assertNull(findNextCall(catalog, lastFrame));
        tasks.get(maxFrameCount).run();
        assertNextCall(2, lastFrame);
    }

    private void assertNextCall(int expectedCallId, CallFrame frame) {
        ClientCall call = findNextCall(catalog, frame);
        assertNotNull(call, "callId=" + expectedCallId);
        assertEquals(ITEM.hashPartition(expectedCallId), call.selectedHomeHash);
        assertEquals(ITEM.hashPartition(expectedCallId + 1L), call.hintedPartitionHash);
        assertEquals(
                SipFingerprints.computeFingerprint(
                        FUNCTION.getId(), frame.getArray(), frame.getArgumentOffset(), frame.getArgumentLength()),
                call.fingerprint);
        assertEquals(new Item(expectedCallId), call.arguments);
    }

    private ClientCall findNextCall(Catalog currentCatalog, CallFrame frame) {
        frame.readNextCall();
        ClientCall call = new ClientCall();
        Lookahead lookahead = decoder.selectLookahead(currentCatalog, null, frame);
        return lookahead != null && lookahead.tryBindArguments(call, currentCatalog, FUNCTION) ? call : null;
    }

    /** Each call's itemId is its callId. */
    private CallFrame offerFrame(int callCount) {
        ByteWriter writer = new ByteWriter();
        CallFrame.writeHeader(writer, 0, Priority.NORMAL, 1000);
        for (int callId = 0; callId < callCount; callId++) {
            RequestId requestId = RequestId.create(1, new SplittableRandom(callId));
            ByteWriter arguments = new ByteWriter();
            arguments.writeSignedVarLong(callId);
            CallFrame.writeCall(
                    writer,
                    callId,
                    FUNCTION.getId(),
                    ITEM.hashPartition(callId),
                    requestId.highBits(),
                    requestId.lowBits(),
                    arguments.toByteArray());
        }
        CallFrame frame = new CallFrame(writer.toByteArray());
        decoder.offerFrame(catalog, null, frame);
        return frame;
    }

    private Catalog createCatalog() {
        Application application = new Application() {
            @Override
            public List<Table<?>> getTables() {
                return List.of();
            }

            @Override
            public List<TransactionFunction<?, ?>> getFunctions() {
                return List.of(FUNCTION);
            }
        };
        FunctionMonitor monitor = new FunctionMonitor() {
            @Override
            public boolean permitsRetry(TransactionFunction<?, ?> function) {
                retryRequestCount.incrementAndGet();
                return false;
            }
        };
        return new Catalog(application, 0, monitor);
    }
}
