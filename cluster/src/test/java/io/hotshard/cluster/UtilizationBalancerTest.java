package io.hotshard.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.protocol.MachineLoad;
import io.hotshard.replication.ReplicaStatus.FollowerStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UtilizationBalancerTest {
    private static final long SECOND_NS = 1_000_000_000;
    private static final MachineLoad STOLEN_MACHINE = new MachineLoad(1_200, 85, 60);

    private final UtilizationBalancer balancer = new UtilizationBalancer();

    @ParameterizedTest
    @CsvSource({
        // A saturated machine's leader joins another one on a faster machine, but not on an equal one.
        "1200, 85, 3000, 55, 2",
        "3000, 85, 3000, 55, -1",
        "1200, 75, 3000, 50, 2",
        // A loaded one needs a larger gain, for longer.
        "3000, 65, 3000, 15, 5",
        "3000, 65, 3000, 25, -1",
        "3000, 45, 3000, 0, -1",
        // An idle machine with much steal, and one that has not measured itself.
        "3000, 85, 1200, 30, -1",
        "3000, 85, 0, 0, -1"
    })
    void namesFollowerAfterExpectedSeconds(
            int speed, int percent, int followerSpeed, int followerPercent, int expectedSecond) {
        MachineLoad machine = new MachineLoad(speed, percent, 0);
        List<FollowerStatus> followers = List.of(createFollower(1, followerSpeed, followerPercent));
        int firstSecond = -1;
        for (int second = 0; second < 10 && firstSecond < 0; second++) {
            if (!balancer.updateDestinations(machine, 0.5, followers, second * SECOND_NS)
                    .isEmpty()) {
                firstSecond = second;
            }
        }
        assertEquals(expectedSecond, firstSecond);
    }

    @Test
    void restartsConfirmationAfterAnInterruptionAndListsTheLeastUtilizedFirst() {
        List<FollowerStatus> followers = List.of(createFollower(1, 3_000, 50), createFollower(2, 3_000, 20));
        assertEquals(List.of(), balancer.updateDestinations(STOLEN_MACHINE, 0.5, followers, 0));
        assertEquals(List.of(), balancer.updateDestinations(STOLEN_MACHINE, 0.5, List.of(), SECOND_NS));
        assertEquals(List.of(), balancer.updateDestinations(STOLEN_MACHINE, 0.5, followers, 2 * SECOND_NS));
        assertEquals(List.of(2, 1), balancer.updateDestinations(STOLEN_MACHINE, 0.5, followers, 3 * SECOND_NS));
    }

    @Test
    void ignoresTheOlderReportsOfFollowersWhileTheLoadOfASharedMachineRises() {
        int[] percents = {10, 10, 40, 70, 100, 100, 100, 100};
        for (int index = 2; index < percents.length; index++) {
            List<FollowerStatus> followers = List.of(createFollower(1, 3_000, percents[index - 2]));
            assertEquals(
                    List.of(),
                    balancer.updateDestinations(
                            new MachineLoad(3_000, percents[index], 0), 0.3, followers, index * SECOND_NS / 4));
        }
    }

    private static FollowerStatus createFollower(int nodeId, int speed, int utilizationPercent) {
        return new FollowerStatus(
                nodeId, true, true, true, true, 0, speed, new MachineLoad(speed, utilizationPercent, 0));
    }
}
