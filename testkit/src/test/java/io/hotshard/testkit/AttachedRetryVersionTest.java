package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A deploy happens while an attempt waits that only version 0 may execute, as an HTTP front end sends it. */
final class AttachedRetryVersionTest {
    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final CounterId counter = scenario.getCounterId(OWNER, 0);
    private final DirectCall request = scenario.createCall(INCREMENT, HOME, counter);
    private final HeldFrames grants = scenario.network.holdMessages(Grant.class);
    private DirectCall limitedAttempt;

    @BeforeEach
    void parkLimitedAttempt() {
        limitedAttempt = request.sendTo(scenario.getLeader(HOME), 0);
        grants.waitForFrames(1);
    }

    @Test
    void executesOnceForRetryWithoutLimit() {
        DirectCall retry = request.sendTo(scenario.getLeader(HOME));
        deployAndReleaseGrants();

        assertEquals(1, retry.awaitCount());
        assertEquals(1, limitedAttempt.awaitCount());
        assertEquals(1, scenario.sendCall(READ, HOME, counter).awaitCount());
    }

    @Test
    void refusesRetryWithTheSameLimit() {
        DirectCall retry = request.sendTo(scenario.getLeader(HOME), 0);
        deployAndReleaseGrants();

        assertEquals(ErrorCode.UNKNOWN_FUNCTION, retry.awaitError().code());
        assertEquals(0, scenario.sendCall(READ, HOME, counter).awaitCount());
    }

    private void deployAndReleaseGrants() {
        scenario.runForRoundTrip();
        Catalog catalog = new Catalog(new CounterApplication(), 1, FunctionMonitor.NONE);
        scenario.getHosts(HOME).forEach(host -> host.deliverInput(replica -> replica.updateCatalog(catalog)));
        scenario.runForRoundTrip();
        grants.releaseFrames();
    }
}
