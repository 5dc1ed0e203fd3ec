package io.hotshard.cluster.archive;

import java.io.IOException;

/** A worker has failed for longer than its timeout, and cannot repair the cause. Its process must exit. */
public final class StalledWorkerException extends IOException {
    public StalledWorkerException(String problem, IOException cause) {
        super(problem + ": " + cause.getMessage(), cause);
    }
}
