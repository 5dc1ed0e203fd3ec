package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.backup.BackupMessage.GetBarrier;
import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Backups whose cut has the use of a loan, but not the owner's record of it. */
final class EarlyGrantBackupTest extends EarlyGrantScenario {
    @Test
    void includesLoanThatTheOwnerLogsAfterTheCut() throws IOException {
        List<Long> counts = backUpCounts((_, shardId, request) -> {
            if (request instanceof GetBarrier && shardId == THIRD) {
                openEpoch(THIRD, OWNER);
                network.holdMessages(LoanMessage.Return.class);
                assertTrue(sendIncrement(THIRD, counter).hasResult());
            }
        });
        assertEquals(List.of(1L), counts);
    }

    @Test
    void includesLoanWhoseRecordTheOwnerHasLost() throws IOException {
        network.holdMessages(LoanMessage.FenceReply.class);
        loseLoanRecord();
        assertEquals(List.of(1L), backUpCounts(Interceptor.NONE));
    }

    private List<Long> backUpCounts(Interceptor interceptor) throws IOException {
        return new ScriptedCommand(scenario.cluster, interceptor)
                .takeBackup().exportTable(COUNTERS).stream().map(Counter::count).toList();
    }
}
