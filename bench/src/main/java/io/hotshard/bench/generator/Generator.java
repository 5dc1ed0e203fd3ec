package io.hotshard.bench.generator;

import io.hotshard.bench.measurement.FaultPeriod;
import io.hotshard.bench.measurement.Tally;
import java.io.IOException;

/** A source of load, in this process or another. Call the methods in the order of their declaration. */
public interface Generator {
    /** Returns once the generator is warm and connected to the cluster. */
    void waitUntilReady() throws IOException;

    void startRun(RunClock clock) throws IOException;

    /** Any thread, at any time after the start. */
    void setFaultPeriod(FaultPeriod period) throws IOException;

    /** Waits until second has passed, and adds its calls to tally. Call it for each second of the duration. */
    void collectWindow(int second, Tally tally) throws IOException, InterruptedException;

    /** Waits until all calls have ended, and adds them to result. */
    void collectResult(RunResult result) throws IOException;
}
