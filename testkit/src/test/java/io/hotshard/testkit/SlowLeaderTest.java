package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The CPU of the hot shard's leader becomes slow, while its followers could carry the load. Times are simulated. */
final class SlowLeaderTest {
    @AutoClose
    private final CrowdScenario scenario = new CrowdScenario(1, Crowd.FEW_CLIENTS);

    @Test
    @ExpectedToFail(
            value = "a leader keeps leading while it sends heartbeats",
            withExceptions = AssertionFailedError.class)
    void restoresGoodputAfterLeaderBecomesTenTimesSlower() {
        int normalGoodput = scenario.runLoad(1, 1).purchases().getGoodput();

        scenario.getHotNode().getCpu().setSlowdown(10);
        scenario.runLoad(1, 20);

        int goodput = scenario.runLoad(1, 1).purchases().getGoodput();
        assertTrue(goodput >= 0.9 * normalGoodput, "goodput=" + goodput + " of normalGoodput=" + normalGoodput);
    }
}
