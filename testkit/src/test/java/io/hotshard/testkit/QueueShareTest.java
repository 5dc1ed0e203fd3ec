package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class QueueShareTest {
    private static final int SHARD_ID = 1;
    private static final int HEAP_BYTES = 16 << 20;
    private static final int PADDING_BYTES = 100_000;

    @Test
    void queuesNoMoreCallsThanTheLeadersShareOfTheHeap() {
        try (Scenario scenario = Scenario.startWithHeap(HEAP_BYTES)) {
            scenario.getLeader(SHARD_ID).deliverInput(replica -> replica.stallExecutor(10_000));

            List<DirectCall> calls = IntStream.range(0, HEAP_BYTES / PADDING_BYTES)
                    .mapToObj(_ -> scenario.sendPaddedCall(INCREMENT, SHARD_ID, List.of(), PADDING_BYTES))
                    .toList();
            scenario.cluster.runFor(100);

            long queuedBytes = calls.stream().filter(call -> !call.isAnswered()).count() * PADDING_BYTES;
            assertTrue(queuedBytes > 0 && queuedBytes < HEAP_BYTES / 4, "queuedBytes=" + queuedBytes);
        }
    }
}
