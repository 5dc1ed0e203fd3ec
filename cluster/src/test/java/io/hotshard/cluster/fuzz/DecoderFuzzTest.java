package io.hotshard.cluster.fuzz;

import static io.hotshard.cluster.fuzz.Fuzzer.encodeBytes;
import static io.hotshard.cluster.fuzz.Fuzzer.fuzzDecoder;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.engine.LinkFrame;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.RetentionHistory;
import io.hotshard.engine.batch.TimeBounds;
import io.hotshard.engine.batch.TimestampSet;
import io.hotshard.engine.history.HistoryHeader;
import io.hotshard.engine.link.LineageMessage;
import io.hotshard.engine.link.LinkHeader;
import io.hotshard.engine.link.LinkMessage;
import io.hotshard.engine.link.StreamHeader;
import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.engine.move.Claim;
import io.hotshard.engine.move.MoveMessage;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The decoders of calls, replies, directories, batches and link frames. */
final class DecoderFuzzTest {
    private static final byte[] VALUE = {1, 2, 3};
    private static final ShardRange RANGE = new ShardRange(-5, 5, 1);

    static List<LinkMessage> createLinkMessages() {
        TimeBounds bounds = new TimeBounds(2, 3, new TimestampSet(List.of(new TimestampSet.Interval(1, 2))));
        RowKeys keys = new RowKeys(2);
        keys.addKey(7, 1, -2, 3);
        keys.addKey(7, 2, 0, 0);
        return List.of(
                new LoanMessage.Acquire(1, 2, 0b11, keys),
                new LoanMessage.Grant(
                        1, 2, 3, false, 4, 5, 0b101, new byte[] {12, 0, 0, 0, 14, 0, 0, 0, 14, 0, 0, -128, 7, 7}),
                new LoanMessage.EpochRequest(),
                new LoanMessage.Fence(7),
                new LoanMessage.FenceReply(7, List.of()),
                new LoanMessage.Contention(1, 2, 0b100, 3),
                new LoanMessage.Return(2, 1, new byte[] {0, 0x40, 1, (byte) 0x82, 3, 7, 7}),
                new LoanMessage.RepeatRequest(),
                new LoanMessage.Return(1, 0, new byte[] {1, 3, 1, 2, 7, 7, 0, 2, 0}),
                new LoanMessage.ReturnAck(1),
                new LoanMessage.Decline(1, 2),
                new LoanMessage.Recall(1, 2, 3, 0b101),
                new LoanMessage.Redirect(1, 2, 0b100, RANGE),
                new MoveMessage.Begin(1, RANGE, false),
                new MoveMessage.Chunk(1, 2, createBatch(), RANGE),
                new MoveMessage.ClaimReport(
                        1,
                        true,
                        false,
                        List.of(new Claim(RANGE, 2)),
                        3,
                        4,
                        List.of(9L),
                        5,
                        bounds,
                        7,
                        8,
                        1,
                        SchemaLineage.EMPTY),
                new LineageMessage(new SchemaLineage(1, 2, List.of(3L, 4L), List.of(5))),
                new MoveMessage.ImageRequest(1, 2, RANGE, 3),
                new MoveMessage.ImageChunk(1, 2, MoveMessage.ImageChunk.Kind.LAST, createBatch()),
                new MoveMessage.Progress(1, 2),
                new MoveMessage.Activate(
                        1, bounds, 4, 5, 6, new RetentionHistory(8, List.of(new RetentionHistory.Period(7, 9)))),
                new MoveMessage.Activated(1),
                new MoveMessage.Query(1),
                new MoveMessage.Abort(1));
    }

    /** Handlers read the nested encodings after earlier messages have taken effect, so those must not fail then. */
    @ParameterizedTest
    @MethodSource("createLinkMessages")
    void decodesLinkFrameWithNestedEncodings(LinkMessage message) {
        byte[] frame = encodeBytes(writer -> {
            Frames.writeHeader(writer, FrameType.LOANS, 1);
            HistoryPosition position = new HistoryPosition(300, 7, 9000);
            new LinkHeader(
                            2,
                            new HistoryHeader(position, position, HistoryPosition.NONE, 11),
                            new StreamHeader(3, 9, 7, 5, 1, true),
                            false)
                    .encode(writer);
            message.encode(writer);
        });
        fuzzDecoder(frame, input -> {
            LinkFrame decoded = LinkFrame.decodeFrame(input);
            assertTrue(decoded.header().senderShardId() >= 0);
            assertDoesNotThrow(() -> decoded.messages().forEach(DecoderFuzzTest::readNestedEncoding));
        });
    }

    @Test
    void decodesBatch() {
        fuzzDecoder(createBatch(), input -> {
            try {
                BatchFormat.applyBatch(input, new BatchFormat());
            } catch (IllegalStateException e) {
                // A batch has passed the log's checksum, so this decoder deliberately stops the replica.
                assertTrue(e.getMessage().matches("batch (version|has unknown effectType)=.*"), e.getMessage());
            }
        });
    }

    @Test
    void decodesOnlyDirectoriesThatCanRouteEveryHash() {
        Directory original = new Directory(
                3, List.of("a:1", "b:2"), List.of(List.of(0, 1), List.of(1), List.of(0)), RangeMap.divideEqually(3));
        fuzzDecoder(original.encodeFrame(), input -> {
            Directory directory = Directory.decodeFrame(input);
            for (ShardRange range : directory.getRangeMap().getRanges()) {
                assertEquals(range.shardId(), directory.findShardId(range.firstHash()));
                if (range.shardId() != Frames.NO_SHARD) {
                    directory.getReplicaNodeIds(range.shardId()).forEach(directory::getNodeAddress);
                }
            }
        });
    }

    /** The admission queue checks a frame only by reading its tags, and the executor then reads its calls. */
    @Test
    void readsEveryCallOfFrameWhoseTagsWereRead() {
        fuzzDecoder(createCallFrame(), input -> {
            int callCount = new CallFrame(input).getCallCount();
            CallFrame calls = new CallFrame(input);
            assertDoesNotThrow(() -> {
                for (int index = 0; index < callCount; index++) {
                    calls.readNextCall();
                }
            });
            assertFalse(calls.hasNextCall());
        });
    }

    @Test
    void decodesReplies() {
        CallError error = new CallError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "moved", 1, 2, 3, RANGE);
        fuzzDecoder(ReplyFrame.refuseFrame(createCallFrame(), error), input -> {
            for (ReplyFrame replies = new ReplyFrame(input); replies.hasNextReply(); ) {
                replies.readNextReply();
            }
        });
    }

    @Test
    void decodesHelloAndExport() {
        fuzzDecoder(
                new Hello(new NodeIdentity(new UUID(1, 2), 0), 1, 3, false, "token").encodeFrame(), Hello::decodeFrame);
        fuzzDecoder(new ExportFrame(1, 2, 3, 4, 5, 6, HistoryPosition.NONE).encodeFrame(0), ExportFrame::decodeFrame);
    }

    private static void readNestedEncoding(LinkMessage message) {
        if (message instanceof MoveMessage.Chunk chunk) {
            BatchFormat.applyBatch(chunk.effects(), new BatchFormat());
        }
    }

    private static byte[] createBatch() {
        BatchFormat batch = new BatchFormat();
        batch.putRow(7, 1, -2, 3, VALUE, 0, VALUE.length);
        batch.deleteRow(8, 2, Long.MAX_VALUE, 0);
        batch.addResult(8, 1, 2, VALUE, 0, VALUE.length);
        return batch.takeBatch();
    }

    private static byte[] createCallFrame() {
        return encodeBytes(writer -> {
            CallFrame.writeHeader(writer, 0, Priority.NORMAL, 1_000);
            CallFrame.writeCall(writer, 1, 2, 3, 4, 5, VALUE);
            CallFrame.writeCall(writer, 2, 2, 3, 4, 6, new byte[0]);
        });
    }
}
