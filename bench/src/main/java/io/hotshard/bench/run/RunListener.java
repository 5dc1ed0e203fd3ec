package io.hotshard.bench.run;

import io.hotshard.bench.generator.RunClock;
import io.hotshard.bench.measurement.Window;
import java.io.IOException;

/** Observes a run while it sends its load. The methods are called on several threads. */
public interface RunListener {
    /** The nodes and the generators are ready, and the start time has yet to be chosen. */
    default void handleReady() {}

    /** The generators have their start time, which is still ahead. */
    default void handleStart(RunClock clock) {}

    /** The hot leader has queued the calls that an external fault waits for. */
    default void handleQueueReached(int leaderNodeId) {}

    /** A second has ended. An exception aborts the run. */
    default void handleWindow(Window window) throws IOException {}
}
