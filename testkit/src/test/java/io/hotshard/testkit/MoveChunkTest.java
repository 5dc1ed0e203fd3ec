package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.engine.move.MoveMessage.Chunk;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The size of a move's chunks. */
final class MoveChunkTest {
    private static final int CALL_COUNT = 10;
    private static final int ROWS_PER_CALL = 64;

    /** A stalled executor runs no step of the move, as one whose batches are full does, but it applies returns. */
    @Test
    void keepsChunksWithinFrameLimitWhileOnlyReturnsChangeTheRange() {
        try (Scenario scenario = Scenario.startCluster()) {
            List<List<CounterId>> rowsByCall = IntStream.range(0, CALL_COUNT)
                    .mapToObj(index -> scenario.getCounterIds(OWNER, (long) index * ROWS_PER_CALL, ROWS_PER_CALL))
                    .toList();
            HeldFrames grants = scenario.network.holdMessages(Grant.class);
            List<DirectCall> calls = rowsByCall.stream()
                    .map(rows -> scenario.sendPaddedCall(INCREMENT, HOME, rows, 60_000))
                    .toList();
            scenario.runForRoundTrip();
            ReplicaHost source = scenario.getLeader(OWNER);
            ShardRange range = source.findStatus().ranges().owned().getFirst().withShardId(THIRD);
            source.deliverInput(replica -> assertTrue(replica.startMove(range)));
            scenario.runForRoundTrip();
            source.deliverInput(replica -> replica.stallExecutor(1_000));
            grants.releaseFrames();
            calls.forEach(DirectCall::awaitResult);
            scenario.waitUntil(() -> range.overlapsAny(
                    scenario.getLeader(THIRD).findStatus().ranges().owned()));

            int maxFrameBytes = scenario.network.findSentFrames(Chunk.class).stream()
                    .mapToInt(frame -> frame.bytes().length)
                    .max()
                    .orElseThrow();
            assertTrue(maxFrameBytes <= Frames.MAX_NODE_FRAME_BYTES / 2, "maxFrameBytes=" + maxFrameBytes);
            for (List<CounterId> rows : rowsByCall) {
                assertEquals(
                        Collections.nCopies(ROWS_PER_CALL, 1L),
                        scenario.sendPaddedCall(READ, THIRD, rows, 0).awaitCounts());
            }
        }
    }
}
