package io.hotshard.cluster.node;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.RaftReplica;
import io.hotshard.storage.disk.UnreadableFileException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to empty a replica that read errors keep from opening, so that it rejoins through its leader. A leader that
 * outlasts its election timeout without this replica has a verified majority of others, which holds every committed entry.
 * Without such a leader the files are kept, because the errors can end and the files can be the last copy.
 */
public final class UnreadableReplicaPolicy {
    private static final int MIN_FAILURE_COUNT = 3;
    private static final int MIN_ELECTION_TIMEOUT_COUNT = 10;

    /** Outlasts a passing fault of shared storage, during which the leader could not read its own files for the rebuild. */
    private static final long MIN_FAILURE_DURATION_NS = TimeUnit.SECONDS.toNanos(45);

    private final long electionTimeoutNs;
    private int failureCount;
    private long firstFailureNs;
    private long lastAppendNs;

    public UnreadableReplicaPolicy(int electionTimeoutMs) {
        electionTimeoutNs = TimeUnit.MILLISECONDS.toNanos(electionTimeoutMs);
    }

    /** failure is null if the replica has opened. */
    public void recordOpening(@Nullable Throwable failure, long nowNs) {
        if (!(failure instanceof UnreadableFileException)) {
            failureCount = 0;
        } else if (failureCount++ == 0) {
            firstFailureNs = nowNs;
            lastAppendNs = nowNs;
        }
    }

    /** Takes a peer's frame for the closed replica. Throws MalformedDataException if its header is malformed. */
    public void recordDroppedFrame(byte[] frame, long nowNs) {
        if (failureCount > 0 && Frames.getType(frame) == FrameType.REPLICATION && RaftReplica.isAppendFrame(frame)) {
            lastAppendNs = nowNs;
        }
    }

    /** Returns whether {@link ShardReplica#deleteFiles} should precede the next opening. */
    public boolean shouldDeleteFiles(long nowNs) {
        return failureCount >= MIN_FAILURE_COUNT
                && lastAppendNs - firstFailureNs
                        >= Math.max(MIN_FAILURE_DURATION_NS, MIN_ELECTION_TIMEOUT_COUNT * electionTimeoutNs)
                && nowNs - lastAppendNs <= electionTimeoutNs;
    }
}
