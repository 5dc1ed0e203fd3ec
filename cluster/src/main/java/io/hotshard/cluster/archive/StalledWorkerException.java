package io.hotshard.cluster.archive;

import java.io.IOException;

/** A worker cannot repair the cause of a lasting failure. Its process must exit. */
public final class StalledWorkerException extends IOException {
    StalledWorkerException(String problem) {
        super(problem);
    }

    public StalledWorkerException(String problem, IOException cause) {
        super(problem + ": " + cause.getMessage(), cause);
    }
}
