package io.hotshard.cluster.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.PartitionRate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The benchmark's tour of 50 dates with 1.09 million calls/s, on 300 nodes of which 90 are reserved. */
final class FullTourPolicyTest {
    private static final List<PartitionRate> TOUR = IntStream.rangeClosed(1, 50)
            .mapToObj(rank -> new PartitionRate("event:" + rank, (long) (203_000 * Math.pow(rank, -0.9))))
            .toList();

    private final PolicyModel model = new PolicyModel(
            IntStream.range(0, 300)
                    .mapToObj(nodeId -> PolicyModel.createNode(nodeId, "z" + nodeId % 3, nodeId >= 210))
                    .toList(),
            210);

    @Test
    @ExpectedToFail(
            value = "the hottest date exceeds the measured capacity of a two-core leader",
            withExceptions = IllegalArgumentException.class)
    void acceptsTourWithDefaultCapacity() {
        isolateTour(0, false);
    }

    @Test
    void acceptsTourOnFasterNodes() {
        isolateTour(210_000, false);

        assertEquals(List.of(), new SaleAssessment(model.state).listProblems());
    }

    @Test
    void placesForcedTourAndReportsOnlyItsHottestDate() {
        isolateTour(0, true);

        List<String> problems = new SaleAssessment(model.state).listProblems();
        assertTrue(problems.size() == 1 && problems.getFirst().startsWith("event:1 expects"), problems::toString);
    }

    private void isolateTour(long nodeCallsPerSecond, boolean force) {
        model.runFor(1);
        model.applyCommand(new Command.IsolatePartitions(TOUR, nodeCallsPerSecond, false, force));
        model.runFor(6);
        TOUR.forEach(rate -> assertTrue(
                model.state.getOwner(Isolation.hashPartition(rate.partition())).isShared(), rate::toString));
    }
}
