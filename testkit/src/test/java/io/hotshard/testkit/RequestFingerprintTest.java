package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** The detection of a request ID that is reused with other arguments. */
final class RequestFingerprintTest {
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
