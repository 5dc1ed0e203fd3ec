package io.hotshard.cluster.backup;

import io.hotshard.cluster.backup.BackupMessage.LeaderRequest;
import io.hotshard.cluster.backup.BackupMessage.Refusal;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.RateLimitedLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Sends requests to replicas and leaders, and retries. Methods block. Thread-safe. */
public final class ShardClient {
    static final long RETRY_DELAY_NS = 20_000_000;
    private static final long MAX_DIRECTORY_AGE_NS = 1_000_000_000;

    /** Longer than an election, which needs no operator's attention. */
    private static final long MIN_LOGGED_WAIT_NS = 2_000_000_000;

    @FunctionalInterface
    public interface Attempt<T> {
        T run() throws IOException;
    }

    private final RateLimitedLog waitLog =
            new RateLimitedLog(LoggerFactory.getLogger(ShardClient.class)::warn, "Waiting");
    private final BackupEnvironment environment;
    private final long timeoutNs;
    private final Map<Integer, Integer> leaderNodeIdsByShardId = new ConcurrentHashMap<>();
    private volatile ClusterState state;
    private long directoryFetchedNs;

    public ShardClient(BackupEnvironment environment, long timeoutNs) throws IOException {
        this.environment = environment;
        this.timeoutNs = timeoutNs;
        this.state = environment.fetchState();
        this.directoryFetchedNs = environment.getMonotonicNs();
    }

    public Directory getDirectory() {
        return state.getDirectory();
    }

    public ClusterState getState() {
        return state;
    }

    public synchronized void refreshState() throws IOException {
        state = environment.fetchState();
        directoryFetchedNs = environment.getMonotonicNs();
    }

    public void setState(ClusterState newState) {
        state = newState;
    }

    /** Returns no nodes for a shard that is newer than the directory, or whose creation was abandoned. */
    public List<Integer> getReplicaNodeIds(int shardId) {
        Directory current = getDirectory();
        return shardId < current.getShardCount() ? current.getReplicaNodeIds(shardId) : List.of();
    }

    /** Other shards can depend on an abandoned shard, but it has no range and no loan. */
    public boolean isAbandoned(int shardId) {
        return isAbandoned(getDirectory(), shardId);
    }

    public static boolean isAbandoned(Directory directory, int shardId) {
        return shardId < directory.getShardCount()
                && directory.getReplicaNodeIds(shardId).isEmpty();
    }

    <R extends BackupMessage> R askReplica(int nodeId, int shardId, BackupMessage request, Class<R> replyType)
            throws IOException {
        return castReply(nodeId, environment.sendRequest(nodeId, shardId, request), replyType);
    }

    /** Retries until the timeout. */
    <R extends BackupMessage> R askLeader(int shardId, LeaderRequest request, Class<R> replyType) throws IOException {
        return retryUntilTimeout("shardId=" + shardId, () -> askReplicasInTurn(shardId, request, replyType));
    }

    /** Like {@link #askLeader}, but returns nothing once the controller has abandoned the shard's creation. */
    <R extends BackupMessage> Optional<R> askLeaderUnlessAbandoned(
            int shardId, LeaderRequest request, Class<R> replyType) throws IOException {
        return retryUntilTimeout(
                "shardId=" + shardId,
                () -> isAbandoned(shardId)
                        ? Optional.empty()
                        : Optional.of(askReplicasInTurn(shardId, request, replyType)));
    }

    /** Repeats attempt while it throws IOException. subject names what it waits for. */
    public <T> T retryUntilTimeout(String subject, Attempt<T> attempt) throws IOException {
        long startNs = environment.getMonotonicNs();
        for (boolean isRetry = false; ; isRetry = true) {
            try {
                if (isRetry) {
                    refreshDirectory();
                }
                return attempt.run();
            } catch (IOException e) {
                long nowNs = environment.getMonotonicNs();
                if (nowNs - startNs >= timeoutNs) {
                    throw new IOException(
                            subject + " is unavailable after timeoutMs=" + TimeUnit.NANOSECONDS.toMillis(timeoutNs)
                                    + ": " + e.getMessage(),
                            e);
                }
                if (nowNs - startNs >= MIN_LOGGED_WAIT_NS) {
                    waitLog.logWarning(nowNs, () -> subject + ": " + e.getMessage());
                }
                environment.sleepFor(RETRY_DELAY_NS);
            }
        }
    }

    public long getTimeoutNs() {
        return timeoutNs;
    }

    /** Like {@link #askLeader}, but asks each replica only once. */
    public <R extends BackupMessage> R askReplicasInTurn(int shardId, LeaderRequest request, Class<R> replyType)
            throws IOException {
        List<Integer> nodeIds = new ArrayList<>(getReplicaNodeIds(shardId));
        Collections.rotate(nodeIds, -Math.max(0, nodeIds.indexOf(leaderNodeIdsByShardId.get(shardId))));
        List<String> failures = new ArrayList<>();
        for (int nodeId : nodeIds) {
            try {
                R reply = askReplica(nodeId, shardId, request, replyType);
                leaderNodeIdsByShardId.put(shardId, nodeId);
                return reply;
            } catch (IOException e) {
                failures.add(String.valueOf(e.getMessage()));
            }
        }
        throw new IOException("no leader accepted the request " + failures);
    }

    private synchronized void refreshDirectory() throws IOException {
        if (environment.getMonotonicNs() - directoryFetchedNs >= MAX_DIRECTORY_AGE_NS) {
            refreshState();
        }
    }

    private static <R extends BackupMessage> R castReply(int nodeId, BackupMessage reply, Class<R> replyType)
            throws IOException {
        if (!replyType.isInstance(reply)) {
            String reason = reply instanceof Refusal refusal ? refusal.reason() : "unexpected " + reply.getClass();
            throw new IOException("nodeId=" + nodeId + ": " + reason);
        }
        return replyType.cast(reply);
    }
}
