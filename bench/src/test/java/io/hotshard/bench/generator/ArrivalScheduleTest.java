package io.hotshard.bench.generator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.bench.workload.Workload.Phase;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArrivalScheduleTest {
    @Test
    void followsEachPhaseRateAndThenFinishes() {
        List<Phase> phases = List.of(new Phase(1, 1, 1), new Phase(1, 0, 1), new Phase(1, 10, 1));
        ArrivalSchedule schedule = new ArrivalSchedule(phases, true, 10_000, new SplittableRandom(1));
        int[] countsBySecond = new int[phases.size()];
        while (schedule.getNextArrivalUs() != ArrivalSchedule.FINISHED) {
            countsBySecond[(int) (schedule.getNextArrivalUs() / 1_000_000)]++;
            schedule.advanceArrival();
        }
        assertEquals(10_000, countsBySecond[0], 400.0);
        assertEquals(0, countsBySecond[1]);
        assertEquals(100_000, countsBySecond[2], 1_300.0);
    }
}
