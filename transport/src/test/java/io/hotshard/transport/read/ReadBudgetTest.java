package io.hotshard.transport.read;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Priority;
import io.hotshard.protocol.ReadLimits;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The budget of a client that sends directly to a leader. */
final class ReadBudgetTest implements ReadBudget.Sender<String> {
    private static final long SECOND_NS = 1_000_000_000;

    private final List<ReadGroup<String>> sentGroups = new ArrayList<>();
    private ReadLimits limits = ReadLimits.NONE;
    private final ReadBudget<String> budget = new ReadBudget<>(() -> limits, 0);
    private long nowNs = SECOND_NS;
    private int refusalCount;

    @Test
    void growsBudgetOfLargeReadsAsWritesFall() {
        int resultBytes = 64 * 1024;
        offerGroup(1);
        sentGroups.get(0).recordResult(resultBytes);
        assertEquals(resultBytes, budget.takeLargeReplyBytes());
        assertEquals(10_000, countSentGroups(10_000));

        limits = new ReadLimits(ReadBudget.BUSY_WRITES_PER_SECOND / 16, 1, 0);
        assertEquals(1.1 * 16 * ReadBudget.LARGE_BYTES_PER_SECOND / resultBytes, countSentGroups(10_000), 2);
        limits = new ReadLimits(10 * ReadBudget.BUSY_WRITES_PER_SECOND, 2, 0);
        assertEquals(ReadBudget.LARGE_BYTES_PER_SECOND / 2.0 / resultBytes, countSentGroups(10_000), 2);
    }

    @Test
    void usesItsWholeBudgetBetweenTwoPolls() {
        limits = new ReadLimits(1_000, 0, 50_000);

        assertEquals(1.1 * 50_000, countSentGroups(200_000), 2);
    }

    @Test
    void dividesBudgetAmongFunctions() {
        limits = new ReadLimits(1_000, 0, 1_000);
        for (int elapsedMs = 0; elapsedMs < 10_000; elapsedMs++, nowNs += SECOND_NS / 1_000) {
            for (int functionId : new int[] {1, 1, 1, 1, 1, 2}) {
                offerGroup(functionId);
            }
        }

        assertEquals(10_000, sentGroups.size(), 400);
        long secondCount = sentGroups.stream()
                .filter(group -> group.getKey().functionId() == 2)
                .count();
        assertTrue(secondCount > 0.48 * sentGroups.size(), "secondCount=" + secondCount);
    }

    @Test
    void refusesHeldGroupsThatSmallerBudgetWouldDelayForOverASecond() {
        limits = new ReadLimits(1_000, 0, 2_000);
        for (int index = 0; index < 2_000; index++) {
            offerGroup(1);
        }
        assertEquals(0, refusalCount);

        limits = new ReadLimits(1_000, 0, 500);
        for (int elapsedMs = 0; elapsedMs < 1_010; elapsedMs++, nowNs += SECOND_NS / 1_000) {
            budget.releaseGroups(nowNs, this);
        }
        assertEquals(2_000, sentGroups.size() + refusalCount);
        assertEquals(200 + 500, sentGroups.size(), 3);
    }

    @Override
    public void sendGroup(ReadGroup<String> group) {
        sentGroups.add(group);
    }

    @Override
    public void refuseGroup(ReadGroup<String> group) {
        refusalCount++;
    }

    /** Offers offeredCount groups evenly over one second. */
    private int countSentGroups(int offeredCount) {
        sentGroups.clear();
        for (int index = 0; index < offeredCount; index++, nowNs += SECOND_NS / offeredCount) {
            offerGroup(1);
        }
        return sentGroups.size();
    }

    private void offerGroup(int functionId) {
        ReadGroup<String> group =
                new ReadGroup<>(new ReadKey(functionId, 0, new byte[0], 0, Priority.NORMAL, ""), false);
        group.addMember("caller", nowNs + 10 * SECOND_NS);
        budget.offerGroup(group, nowNs, this);
    }
}
