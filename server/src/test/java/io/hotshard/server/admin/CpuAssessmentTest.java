package io.hotshard.server.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CpuAssessmentTest {
    @ParameterizedTest
    @CsvSource({"1000, 3000, WARNING", "2000, 3000, HEALTHY", "1000, 1000, HEALTHY", "0, 3000, HEALTHY"})
    void warnsOnlyOfLeaderWithHalfTheMedianSpeed(int leaderSpeed, int otherSpeed, Health expectedHealth) {
        CpuStatus otherCpu = new CpuStatus(otherSpeed, 0, 0);
        CpuAssessment cpus = new CpuAssessment(Map.of(0, new CpuStatus(leaderSpeed, 0, 0), 1, otherCpu, 2, otherCpu));
        ShardSummary shard = new ShardSummary(0, Health.HEALTHY, 0, 1, 0, 0, List.of(), List.of(), List.of(), null);

        assertEquals(expectedHealth, cpus.addProblem(shard).health());
    }
}
