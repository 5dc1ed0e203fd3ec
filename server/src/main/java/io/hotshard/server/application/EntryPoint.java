package io.hotshard.server.application;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.FunctionRefusedException;
import io.hotshard.api.Outcome;

/**
 * Identifies application code on every node, and across restarts.
 *
 * @param releaseId see {@link #createReleaseId}
 */
record EntryPoint(long releaseId, String functionName, Phase phase) {
    /** The checksum is needed because an operator can replace a node's configured jar, whose version is always 0. */
    static long createReleaseId(long version, int jarChecksum) {
        return version << Integer.SIZE | Integer.toUnsignedLong(jarChecksum);
    }

    /**
     * Returns whether otherReleaseId has the same jar and no later version. Deploying the jar again thus ends a
     * quarantine, whereas loading it as version 0, to encode retries, does not.
     */
    boolean coversRelease(long otherReleaseId) {
        return (int) otherReleaseId == (int) releaseId && otherReleaseId <= releaseId;
    }

    FunctionRefusedException createRefusal(ErrorCode code, String message) {
        // Arguments are constructed before the request's stored result is looked up.
        return new FunctionRefusedException(
                code, phase == Phase.ARGUMENTS ? Outcome.UNKNOWN : Outcome.NOT_APPLIED, message);
    }

    @Override
    public String toString() {
        return (phase == Phase.ARGUMENTS ? "the argument constructor or selector of function " : "function ")
                + functionName;
    }
}
