package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoreReservationTest {
    @ParameterizedTest
    @CsvSource({
        "false, 85, 50, true",
        "false, 60, 40, false",
        "true, 60, 40, true",
        "true, 45, 30, false",
        "false, 85, 75, false",
        "true, 60, 70, false"
    })
    void reservesForBusyLeaderUnlessClientLoopIsBusy(
            boolean reserved, int leaderBusyPercent, int clientBusyPercent, boolean expected) {
        assertEquals(expected, CoreReservation.shouldReserve(reserved, leaderBusyPercent, clientBusyPercent));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void changesAffinityOfOneThread() {
        int testThreadId = CpuAffinity.getCurrentThreadId();
        BitSet allCpus = CpuAffinity.getCpus(testThreadId);
        BitSet lastCpu = new BitSet();
        lastCpu.set(allCpus.length() - 1);
        Runnable restriction = () -> {
            int threadId = CpuAffinity.getCurrentThreadId();
            assertTrue(CpuAffinity.listThreadIds().contains(threadId));
            CpuAffinity.setCpus(threadId, lastCpu);
            assertEquals(lastCpu, CpuAffinity.getCpus(threadId));
        };
        CompletableFuture.runAsync(restriction, Thread.ofPlatform()::start).join();
        assertEquals(allCpus, CpuAffinity.getCpus(testThreadId));
    }
}
