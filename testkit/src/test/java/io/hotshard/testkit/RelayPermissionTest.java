package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Priority;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.cluster.RelayedConnection;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.ticketing.TicketingApplication;
import io.hotshard.transport.relay.RelayRouter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

final class RelayPermissionTest {
    private final List<ErrorCode> errorCodes = new ArrayList<>();

    /** The call reaches the leader over a link that the node secret has authenticated. */
    @Test
    void refusesRelayedCallOfBulkFunction() {
        ClusterOptions options =
                ClusterOptions.createUnreplicated(1).withRelays(RelayRouter.DEFAULT_FRAMES_PER_SECOND, 2);
        try (SimulatedCluster cluster = new SimulatedCluster(1, new TicketingApplication(), options)) {
            cluster.waitUntilHealthy(10_000);
            TransactionFunction<?, ?> function = cluster.getCatalog().getFunctions().stream()
                    .filter(TransactionFunction::isBulk)
                    .findFirst()
                    .orElseThrow();
            ByteWriter calls = new ByteWriter();
            CallFrame.writeHeader(calls, 0, Priority.NORMAL, 1_000);
            CallFrame.writeCall(calls, 0, function.getId(), Long.MIN_VALUE, 0, 0, new byte[0]);
            RelayFrame frame = new RelayFrame(RelayFrame.Kind.CLIENT_CALLS, 0, 0, 0, calls.toByteArray());

            cluster.getNodes()
                    .getLast()
                    .getRelay()
                    .receiveClientFrame(
                            new RelayedConnection(this::recordErrors), frame.encodeFrame(), Assertions::fail);
            cluster.runFor(100);

            assertEquals(List.of(ErrorCode.PERMISSION_DENIED), errorCodes);
        }
    }

    private void recordErrors(byte[] frame) {
        if (Frames.getType(frame) == FrameType.REPLIES) {
            for (ReplyFrame replies = new ReplyFrame(frame); replies.hasNextReply(); ) {
                replies.readNextReply();
                errorCodes.add(replies.getError().code());
            }
        }
    }
}
