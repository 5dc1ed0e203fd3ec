package io.hotshard.engine;

import static io.hotshard.engine.SliceTimer.MAX_SLICE_NS;
import static io.hotshard.engine.SliceTimer.MIN_SLICE_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

final class SliceTimerTest {
    private final SliceTimer timer = new SliceTimer();

    @Test
    void doesNotCountIdleTimeAsOtherWork() {
        assertEquals(MIN_SLICE_NS, measureSliceNs(false, 50_000_000));
    }

    @Test
    void givesBacklogFourFifthsOfTheThreadWithinTheLimits() {
        assertEquals(MIN_SLICE_NS, measureSliceNs(true, 1_000));
        assertEquals(1_200_000, measureSliceNs(true, 300_000));
        assertEquals(MAX_SLICE_NS, measureSliceNs(true, 50_000_000));
    }

    @Test
    void skipsOnlyOneOfTwoSlicesForReleasedFrames() {
        assertEquals(0, timer.startSlice(true, 0));
        assertEquals(MIN_SLICE_NS, timer.startSlice(true, 0));
        assertEquals(0, timer.startSlice(true, 0));
    }

    private long measureSliceNs(boolean hasBacklog, long gapNs) {
        timer.endSlice(hasBacklog, 0);
        return timer.startSlice(false, gapNs) - gapNs;
    }
}
