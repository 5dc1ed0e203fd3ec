package io.hotshard.cluster.agent;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.LeaderReport.Load;
import io.hotshard.engine.statistics.HotPartition;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReportBuilderTest {
    private static final String PARTITION = "event:1";
    private static final ShardRecord SPARE = ShardRecord.createSpare(1, ReplicaSet.createStable(List.of(0)));

    private final ReportBuilder builder = new ReportBuilder(0, 1, ControlOptions.createDefault(1L << 30));

    @Test
    void countsRefusedCallsUpToHotRate() {
        assertEquals(
                new Load(0, 3_000, List.of(new PartitionRate(PARTITION, 3_000))),
                builder.updateLoad(Load.NONE, 0, 1_000, measurePartition(1_000, 40_000), SPARE));
    }

    @Test
    void attributesNoRefusalToPartitionWithMinorityOfCalls() {
        assertEquals(
                new Load(0, 9_000, List.of()),
                builder.updateLoad(Load.NONE, 0, 9_000, measurePartition(1_000, 40_000), SPARE));
    }

    @Test
    void reportsIsolatedPartitionDownToCooledRateWithoutEarlierReport() {
        ShardRecord shard = SPARE.withIsolation(new Isolation(PARTITION, true));
        assertEquals(
                new Load(0, 2_000, List.of(new PartitionRate(PARTITION, 2_000))),
                builder.updateLoad(Load.NONE, 0, 2_000, measurePartition(2_000, 0), shard));
    }

    private static List<HotPartition> measurePartition(long callsPerSecond, long refusalsPerSecond) {
        return List.of(new HotPartition(
                PARTITION,
                callsPerSecond,
                new HotPartition.Replies(callsPerSecond, 0, 0, null, null),
                refusalsPerSecond));
    }
}
