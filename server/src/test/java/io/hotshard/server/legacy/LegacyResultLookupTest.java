package io.hotshard.server.legacy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.FunctionRefusedException;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.ShardProgress;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.legacy.LegacyFingerprints;
import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.TicketingApplication;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Looks up a transfer of 3 cents from fan 1 to fan 2, in shards that the test stands in for. */
final class LegacyResultLookupTest {
    private static final String TRANSFER_HEX = "020406";
    private static final int TRANSFER_ID = Functions.TRANSFER_FUNDS.getId();
    private static final long LAST_ID_MS = 1000;
    private static final Catalog TICKETING = new Catalog(new TicketingApplication());
    private static final LegacyVersion OPEN_VERSION = new LegacyVersion(List.of(), Long.MAX_VALUE, false);

    private final Map<Long, Long> fingerprintsByPartitionHash = new HashMap<>();
    private LegacyResultLookup.CatalogLoader loader = _ -> TICKETING;
    private ErrorCode absenceCode = ErrorCode.UNKNOWN_FUNCTION;

    @AutoClose
    private final LegacyResultLookup lookup =
            new LegacyResultLookup(version -> loader.loadCatalog(version), this::answerLookup);

    @ParameterizedTest(name = "fanId={0} homeHex={1}")
    @CsvSource({"1,00", "1,0100", "1,0101", "2,0101"})
    void findsTransferWithEachFormerHome(long fanId, String homeHex) {
        storeResult(fanId, TRANSFER_HEX + homeHex);
        storeResult(3 - fanId, "0a0a0a");

        assertEquals("result", describeReply(TRANSFER_HEX));
        assertEquals("result", describeReply(TRANSFER_HEX + "0100"));
        assertEquals("REQUEST_ID_CONFLICT NOT_APPLIED", describeReply("020408"));
    }

    @Test
    void skipsLaterLookupsOfFunctionsWhoseDeclaredHomeIsUnchanged() {
        assertEquals("absent", describeReply(TRANSFER_HEX));

        assertFalse(lookup.mayHaveOtherHome(TICKETING.findSignature("purchaseSeats"), LAST_ID_MS));
        assertTrue(lookup.mayHaveOtherHome(TICKETING.findSignature("loadPastFans"), LAST_ID_MS));
        assertTrue(lookup.mayHaveOtherHome(TICKETING.findSignature(TRANSFER_ID), LAST_ID_MS));
        assertFalse(lookup.mayHaveOtherHome(TICKETING.findSignature(TRANSFER_ID), LAST_ID_MS + 1));
    }

    @Test
    void reportsUnknownOutcomeIfAPartitionDoesNotAnswer() {
        absenceCode = ErrorCode.TIMEOUT;

        assertEquals("OVERLOADED UNKNOWN", describeReply(TRANSFER_HEX));
    }

    @Test
    void reportsUnknownOutcomeIfAJarIsMissing() {
        loader = _ -> {
            throw new IOException("no node has the part");
        };

        assertEquals("OVERLOADED UNKNOWN", describeReply(TRANSFER_HEX));
        assertTrue(lookup.mayHaveOtherHome(TICKETING.findSignature("purchaseSeats"), LAST_ID_MS));
    }

    /** The missing jar can have stored the result of the other arguments elsewhere, so the conflict proves nothing. */
    @Test
    void findsResultInTheHomeOfAnotherVersionIfAJarIsMissing() {
        loader = _ -> {
            throw new IOException("no node has the part");
        };
        storeResult(2, TRANSFER_HEX + "0101");

        assertEquals("result", describeReply(TRANSFER_HEX));
        assertEquals("OVERLOADED UNKNOWN", describeReply("020408"));
    }

    @ParameterizedTest(name = "isQuarantined={0}")
    @CsvSource({"true", "false"})
    void reportsUnknownOutcomeIfAConstructorCannotRunNow(boolean isQuarantined) {
        loader = _ -> new Catalog(new TicketingApplication(), 0, new FunctionMonitor() {
            @Override
            public void beginExecution(TransactionFunction<?, ?> function, Phase phase) {
                if (isQuarantined) {
                    throw new FunctionRefusedException(ErrorCode.FUNCTION_FAILED, Outcome.UNKNOWN, "quarantined");
                }
                throw new StackOverflowError();
            }
        });

        assertEquals("OVERLOADED UNKNOWN", describeReply(TRANSFER_HEX));
    }

    @Test
    void closesBoundOnlyAtTheMaximumOfAllShards() throws InterruptedException {
        ShardProgress first = new ShardProgress(0, 0, 700, 0);

        assertEquals(List.of(OPEN_VERSION), narrowVersion(OPEN_VERSION, first, null));
        assertEquals(List.of(OPEN_VERSION), narrowVersion(OPEN_VERSION, first, first));
        assertEquals(List.of(OPEN_VERSION), narrowVersion(OPEN_VERSION, first, new ShardProgress(1, -1, 500, 0)));
        assertEquals(
                List.of(new LegacyVersion(List.of(), 700, true)),
                narrowVersion(OPEN_VERSION, first, new ShardProgress(1, 0, 500, 0)));
    }

    @Test
    void dropsVersionOnlyWhenItsIdsHaveExpiredOnAllShards() throws InterruptedException {
        LegacyVersion closed = new LegacyVersion(List.of(), 700, true);
        ShardProgress second = new ShardProgress(1, 0, 9000, 701);

        assertEquals(List.of(closed), narrowVersion(closed, new ShardProgress(0, 0, 9000, 700), second));
        assertEquals(List.of(), narrowVersion(closed, new ShardProgress(0, 0, 9000, 701), second));
    }

    /** first and second answer for two ranges. If one is null, its query fails. */
    private static List<LegacyVersion> narrowVersion(LegacyVersion version, ShardProgress first, ShardProgress second)
            throws InterruptedException {
        List<ShardRange> ranges = List.of(new ShardRange(Long.MIN_VALUE, -1, 0), new ShardRange(0, Long.MAX_VALUE, 1));
        return LegacyBounds.fetchNarrowedVersions(List.of(version), 0, ranges, (query, _) -> {
            ShardProgress progress = query.getPartitionHash() < 0 ? first : second;
            return progress == null
                    ? createFailure(ErrorCode.TIMEOUT)
                    : CompletableFuture.completedFuture(progress.encodeReply())
                            .thenApply(reply -> Arrays.copyOfRange(reply, 1, reply.length));
        });
    }

    private void storeResult(long fanId, String argumentsHex) {
        byte[] arguments = HexFormat.of().parseHex(argumentsHex);
        fingerprintsByPartitionHash.put(
                Tables.FAN.hashPartition(fanId), LegacyFingerprints.computeFingerprint(TRANSFER_ID, arguments));
    }

    private String describeReply(String argumentsHex) {
        lookup.updateVersions(List.of(new LegacyVersion(List.of(), LAST_ID_MS, true)));
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        lookup.findResult(
                TICKETING,
                TRANSFER_ID,
                RequestId.derive(LAST_ID_MS, "transfer"),
                HexFormat.of().parseHex(argumentsHex),
                reply::complete);
        ByteReader reader = new ByteReader(reply.join());
        if (!reader.hasRemaining()) {
            return "absent";
        }
        CallError error = reader.readByte() == ReplyFrame.RESULT ? null : CallError.decode(reader);
        return error == null ? "result" : error.code() + " " + error.outcome();
    }

    private CompletableFuture<byte[]> answerLookup(EncodedCall call, RequestId requestId) {
        Long storedFingerprint = fingerprintsByPartitionHash.get(call.getPartitionHash());
        if (storedFingerprint == null) {
            return createFailure(absenceCode);
        }
        ByteWriter writer = new ByteWriter();
        CallFrame.writeHeader(writer, 0, Priority.NORMAL, 0);
        call.writeAttempt(writer, 0, requestId);
        CallFrame frame = new CallFrame(writer.toByteArray());
        frame.readNextCall();
        ByteReader fingerprints =
                new ByteReader(frame.getArray(), frame.getArgumentOffset(), frame.getArgumentLength());
        while (fingerprints.hasRemaining()) {
            if (fingerprints.readLong() == storedFingerprint) {
                return CompletableFuture.completedFuture(new byte[1]);
            }
        }
        return createFailure(ErrorCode.REQUEST_ID_CONFLICT);
    }

    private static CompletableFuture<byte[]> createFailure(ErrorCode code) {
        return CompletableFuture.failedFuture(new CallException(code, Outcome.NOT_APPLIED, "scripted", null, 0));
    }
}
