package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Fingerprints;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** The detection of a request ID that is reused with other arguments. */
final class RequestFingerprintTest {
    record Payload(byte[] bytes) {}

    private static final TransactionFunction<Payload, Empty> STORE = TransactionFunction.define(
                    "store", Payload.class, Empty.class)
            .homeIn(TallyApplication.KIND, _ -> 1)
            .writes((_, _) -> Result.ok());

    @Test
    void refusesOtherArgumentsWithEqualCrc() {
        List<Command> commands = findCollidingCommands();
        try (SimulatedCluster cluster =
                new SimulatedCluster(1, new CounterApplication(), ClusterOptions.createUnreplicated(1))) {
            Requests requests = cluster.getRequests();
            RequestId requestId =
                    requests.executeRequest(INCREMENT, commands.getFirst()).requestId();

            CallOutcome<Counts> outcome = requests.submitCall(INCREMENT, commands.getLast(), requestId)
                    .get();

            assertEquals(
                    ErrorCode.REQUEST_ID_CONFLICT,
                    outcome.error() == null ? outcome.result() : outcome.error().getErrorCode(),
                    commands::toString);
        }
    }

    @Test
    void refusesArgumentsThatWereSolvedForAnEqualFingerprint() {
        // With its length, the payload is four whole words.
        byte[] first = "the first payload, of 31 bytes.".getBytes(StandardCharsets.UTF_8);
        byte[] second = solveCollision(first);
        try (SimulatedCluster cluster = startPayloadCluster(ClusterVersions.V3)) {
            Requests requests = cluster.getRequests();
            RequestId requestId =
                    requests.executeRequest(STORE, new Payload(first)).requestId();

            RequestIdentityTest.assertError(
                    ErrorCode.REQUEST_ID_CONFLICT,
                    requests.submitCall(STORE, new Payload(second), requestId).get());
        }
    }

    @Test
    void matchesResultFromBeforeClusterVersion3() {
        Payload payload = new Payload(new byte[] {1, 2, 3});
        try (SimulatedCluster cluster = startPayloadCluster(ClusterVersions.V2)) {
            Requests requests = cluster.getRequests();
            RequestId requestId = requests.executeRequest(STORE, payload).requestId();

            cluster.getShards().getFirst().getHosts().getFirst().getNode().raiseClusterVersion(ClusterVersions.V3);

            assertEquals(
                    Result.ok(),
                    requests.submitCall(STORE, payload, requestId).get().result());
            RequestIdentityTest.assertError(
                    ErrorCode.REQUEST_ID_CONFLICT,
                    requests.submitCall(STORE, new Payload(new byte[] {1}), requestId)
                            .get());
        }
    }

    private static SimulatedCluster startPayloadCluster(int clusterVersion) {
        Catalog catalog =
                new Catalog(new RequestIdentityTest.Version(List.of(), List.of(STORE)), 0, FunctionMonitor.NONE);
        return new SimulatedCluster(1, catalog, ClusterOptions.createUnreplicated(1), clusterVersion);
    }

    /** Returns other bytes with the same {@link Fingerprints} value, which is mixBits(state ^ lastWord) with one bit set. */
    private static byte[] solveCollision(byte[] bytes) {
        ByteBuffer other = ByteBuffer.wrap(bytes.clone()).order(ByteOrder.LITTLE_ENDIAN);
        int lastOffset = bytes.length - Long.BYTES;
        long expectedFingerprint = computeWeakFingerprint(bytes);
        for (int attempt = 0; attempt < 100; attempt++) {
            other.put(0, (byte) (other.get(0) + 1));
            long difference = unmixBits(expectedFingerprint) ^ unmixBits(computeWeakFingerprint(other.array()));
            other.putLong(lastOffset, other.getLong(lastOffset) ^ difference);
            if (computeWeakFingerprint(other.array()) == expectedFingerprint) {
                return other.array();
            }
        }
        throw new AssertionError("no attempt gave expectedFingerprint=" + expectedFingerprint);
    }

    /** The inverse of BitMixer.mixBits. */
    private static long unmixBits(long bits) {
        bits = (bits ^ (bits >>> 33)) * 0x9CB4B2F8129337DBL;
        bits = (bits ^ (bits >>> 33)) * 0x4F74430C22A54005L;
        return bits ^ (bits >>> 33);
    }

    private static long computeWeakFingerprint(byte[] bytes) {
        ByteWriter arguments = new ByteWriter();
        STORE.getArgumentCodec().encode(new Payload(bytes), arguments);
        return Fingerprints.computeFingerprint(STORE.getId(), arguments.getArray(), 0, arguments.getLength());
    }

    /** Returns two commands whose encodings have equal lengths and CRCs, which a common prefix keeps equal. */
    private static List<Command> findCollidingCommands() {
        SplittableRandom random = new SplittableRandom(1);
        Map<List<Long>, Command> commandsByLengthAndCrc = new HashMap<>();
        while (true) {
            Command command = new Command(0, List.of(new CounterId(0, random.nextLong())), "");
            ByteWriter arguments = new ByteWriter();
            INCREMENT.getArgumentCodec().encode(command, arguments);
            CRC32C crc = new CRC32C();
            crc.update(arguments.toByteArray());
            Command earlierCommand =
                    commandsByLengthAndCrc.put(List.of((long) arguments.getLength(), crc.getValue()), command);
            if (earlierCommand != null && !earlierCommand.equals(command)) {
                return List.of(earlierCommand, command);
            }
        }
    }
}
