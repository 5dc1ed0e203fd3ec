package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import io.hotshard.testkit.ScriptedNetwork.PeerFrame;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Probes overtake a grant of 4 MB, as they do through another node when the network is slow. */
final class LargeLoanRetransmissionTest {
    private static final int ROW_COUNT = 60;
    private static final int ROW_BYTES = 65_000;
    private static final int LOAN_COUNT = 6;

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final ScriptedNetwork network = scenario.network;
    private final List<CounterId> counterIds = scenario.getCounterIds(OWNER, 0, ROW_COUNT);

    @BeforeEach
    void storeRows() {
        scenario.sendPaddedCall(INCREMENT, OWNER, counterIds, ROW_BYTES).awaitResult();
        scenario.sendCall(READ, HOME, scenario.getCounterId(OWNER, ROW_COUNT)).awaitResult();
        scenario.cluster.runFor(100);
        network.getLinkFrames().clear();
    }

    @ParameterizedTest
    @CsvSource({"100, 0", "20, 4"})
    void limitsCopiesOnSlowNetwork(int megabitsPerSecond, int maxCopyCount) {
        HeldFrames grants = network.holdMessages(Grant.class);
        int deliveredCount = 0;
        for (int loanIndex = 0; loanIndex < LOAN_COUNT; loanIndex++) {
            DirectCall read = scenario.sendPaddedCall(READ, HOME, counterIds, 0);
            while (!read.isAnswered()) {
                grants.waitForFrames(deliveredCount + 1);
                PeerFrame frame = grants.getFrames().get(deliveredCount++);
                scenario.cluster.runFor(frame.bytes().length * Byte.SIZE / (megabitsPerSecond * 1000));
                network.deliverFrame(frame, frame.receiverNodeId());
                scenario.runForRoundTrip();
                long copyCount = countGrantBytes() / (ROW_COUNT * ROW_BYTES) - (loanIndex + 1);
                assertTrue(copyCount <= maxCopyCount, "copyCount=" + copyCount);
            }
            read.awaitResult();
        }
    }

    @Test
    void repeatsEachLostGrantWithinOneSecond() {
        for (int loanIndex = 0; loanIndex < LOAN_COUNT; loanIndex++) {
            HeldFrames grants = network.holdMessages(Grant.class);
            DirectCall read = scenario.sendPaddedCall(READ, HOME, counterIds, 0);
            grants.waitForFrames(1);
            grants.dropFrames();

            scenario.cluster.runFor(1000);

            assertTrue(read.isAnswered(), "loanIndex=" + loanIndex);
            read.awaitResult();
        }
        assertEquals(2 * LOAN_COUNT, countGrantBytes() / (ROW_COUNT * ROW_BYTES));
    }

    private long countGrantBytes() {
        return network.findSentFrames(Grant.class).stream()
                .mapToLong(frame -> frame.bytes().length)
                .sum();
    }
}
