package io.hotshard.cluster.node;

import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.RebuildRequester;
import io.hotshard.replication.RebuildRequester.Permit;
import io.hotshard.storage.disk.UnreadableFileException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to empty a replica that read errors keep from opening, so that it rejoins through its leader. That needs a
 * recent permit of the leader, because the errors can end, and the files can be the last copy of a commit.
 */
public final class UnreadableReplicaPolicy {
    private static final int MIN_FAILURE_COUNT = 3;
    private static final int MIN_ELECTION_TIMEOUT_COUNT = 10;

    /** Outlasts a passing fault of shared storage, during which the leader could not read its own files for the rebuild. */
    public static final long MIN_FAILURE_DURATION_NS = TimeUnit.SECONDS.toNanos(45);

    private final int shardId;
    private final long electionTimeoutNs;
    private IntSupplier clusterVersion = () -> ClusterVersions.V1;
    private int failureCount;
    private long requestTimeNs;

    /** Null unless the last opening has failed with a read error. */
    private @Nullable RebuildRequester requester;

    private @Nullable Permit permit;
    private long permitTimeNs;

    UnreadableReplicaPolicy(int shardId, int electionTimeoutMs) {
        this.shardId = shardId;
        electionTimeoutNs = TimeUnit.MILLISECONDS.toNanos(electionTimeoutMs);
    }

    /** failure is null if the replica has opened. */
    void recordOpening(@Nullable Throwable failure, ShardEnvironment environment, long nowNs) {
        if (!(failure instanceof UnreadableFileException)) {
            failureCount = 0;
            requester = null;
            permit = null;
        } else if (failureCount++ == 0) {
            clusterVersion = environment.clusterVersion();
            requester = new RebuildRequester(
                    shardId, environment.network(), environment.random().nextLong());
            requestTimeNs = nowNs + Math.max(MIN_FAILURE_DURATION_NS, MIN_ELECTION_TIMEOUT_COUNT * electionTimeoutNs);
        }
    }

    /** Takes a peer's frame for the closed replica. Can throw MalformedDataException. */
    void receivePeerFrame(int senderNodeId, byte[] frame, long nowNs) {
        if (requester == null
                || failureCount < MIN_FAILURE_COUNT
                || nowNs < requestTimeNs
                || clusterVersion.getAsInt() < ClusterVersions.V3
                || Frames.getType(frame) != FrameType.REPLICATION) {
            return;
        }
        Permit received = requester.receiveFrame(senderNodeId, frame);
        if (received != null) {
            permit = received;
            permitTimeNs = nowNs;
        }
    }

    /** Returns the permit with which the next opening starts from an empty directory, or null. */
    @Nullable
    Permit findPermit(long nowNs) {
        return nowNs - permitTimeNs <= electionTimeoutNs ? permit : null;
    }
}
