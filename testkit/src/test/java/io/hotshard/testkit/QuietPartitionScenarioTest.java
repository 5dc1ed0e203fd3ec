package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A crowd overloads one event, and the same clients call the other events of its shard. */
final class QuietPartitionScenarioTest {
    @ParameterizedTest
    @EnumSource(names = {"MANY_CLIENTS", "UNBATCHED"})
    void servesOtherPartitionsOfOverloadedShard(Crowd crowd) {
        try (CrowdScenario scenario = new CrowdScenario(1, crowd)) {
            scenario.runLoad(8, 4);

            CallRecorder quietCalls = scenario.scheduleQuietCalls(300, 2);
            CrowdReport report = scenario.runLoad(6, 2);

            String message = "goodput=" + quietCalls.getGoodput() + " errorCount=" + quietCalls.getErrorCount();
            assertTrue(report.purchases().getErrorCount() > report.purchases().getGoodput(), report::toString);
            assertTrue(quietCalls.getErrorCount() <= 0.02 * quietCalls.getGoodput(), message);
        }
    }
}
