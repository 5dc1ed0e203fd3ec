package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.replication.Message.Append;
import io.hotshard.replication.Message.AppendResponse;
import io.hotshard.replication.Message.CheckpointChunk;
import io.hotshard.replication.Message.DiscardPermit;
import io.hotshard.replication.Message.Fragment;
import io.hotshard.replication.Message.Header;
import io.hotshard.replication.Message.Refusal;
import io.hotshard.replication.Message.RemovalNotice;
import io.hotshard.replication.Message.TakeoverRequest;
import io.hotshard.replication.Message.TermNotice;
import io.hotshard.replication.Message.TimeoutNow;
import io.hotshard.replication.Message.TransferProgress;
import io.hotshard.replication.Message.TransferRefusal;
import io.hotshard.replication.Message.VoteRequest;
import io.hotshard.replication.Message.VoteResponse;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tries every truncation and every change of one byte. Each input is malformed, or survives a round trip. */
final class CodecFuzzTest {
    private static final CommitPoint COMMIT_POINT = new CommitPoint(new Timeline(7, 1), 3);
    private static final Registry REGISTRY =
            Registry.EMPTY.withRegistration(1, new Registration(0, 1, 3, 5)).withTimeline(COMMIT_POINT.timeline());
    private static final Configuration CONFIGURATION = new Configuration(
            6, 2, 1, List.of(0, 1, 3), List.of(0, 1, 2), List.of(0, 1, 2), List.of(0, 1, 2), REGISTRY);

    static List<Message> createMessages() {
        Header header = new Header(9, new Identity(1, 3, true, false), COMMIT_POINT);
        LogPosition position = new LogPosition(8, 4);
        List<LogEntry> entries = List.of(
                new LogEntry(8, 5, RaftLog.BATCH, new byte[3]),
                new LogEntry(9, 6, RaftLog.CONFIGURATION, CONFIGURATION.encodeBytes()));
        return List.of(
                new VoteRequest(header, true, position),
                new VoteResponse(header, 2, true, true, false, true, List.of(3, 300)),
                new Append(header, 1, position, 3, 900, entries),
                new CheckpointChunk(header, 1, 2, position, 100, true, 3, new byte[3]),
                new TransferRefusal(header, 2),
                new DiscardPermit(header, 2, 4),
                new Message.RebuildRequest(header, 5),
                new Message.RebuildPermit(header, 5),
                new TakeoverRequest(header),
                new Fragment(header, 3, 2, 100, 10, new byte[3]),
                new AppendResponse(
                        header,
                        2,
                        1,
                        4,
                        3,
                        position,
                        new TransferProgress(1, 2, 1),
                        1_000,
                        20,
                        true,
                        false,
                        true,
                        DiskState.FULL,
                        100,
                        true,
                        DiscardState.NONE,
                        false,
                        0,
                        5,
                        3_000,
                        new MachineLoad(2_500, 60, 10)),
                new TimeoutNow(header),
                new RemovalNotice(header, 6, 2),
                new Refusal(header, 2, Refusal.Reason.SUPERSEDED),
                new Message.RemovalQuery(header),
                new Message.PauseNotice(header, new Message.ExpiryFloor(5, 6)),
                new TermNotice(header));
    }

    @ParameterizedTest
    @MethodSource("createMessages")
    void decodesMessage(Message message) {
        fuzzCodec(
                MessageCodec.encodeFrame(7, message),
                input -> MessageCodec.encodeFrame(7, MessageCodec.decodeFrame(input)));
    }

    @Test
    void decodesHardState() {
        fuzzCodec(
                new HardState(9, 1, 3, COMMIT_POINT, new LogPosition(8, 70), true, CONFIGURATION).encodeBytes(),
                input -> HardState.decodeBytes(input).encodeBytes());
    }

    private static void fuzzCodec(byte[] original, UnaryOperator<byte[]> reencode) {
        assertArrayEquals(original, reencode.apply(original));
        for (int offset = 0; offset < original.length; offset++) {
            assertTrue(isMalformed(Arrays.copyOf(original, offset), reencode), "truncated to length=" + offset);
            byte[] input = original.clone();
            for (int value = 0; value < 256; value++) {
                input[offset] = (byte) value;
                if (!isMalformed(input, reencode)) {
                    byte[] normalized = reencode.apply(input);
                    assertArrayEquals(normalized, reencode.apply(normalized));
                }
            }
        }
    }

    private static boolean isMalformed(byte[] input, UnaryOperator<byte[]> reencode) {
        try {
            var _ = reencode.apply(input);
            return false;
        } catch (MalformedDataException _) {
            return true;
        }
    }
}
