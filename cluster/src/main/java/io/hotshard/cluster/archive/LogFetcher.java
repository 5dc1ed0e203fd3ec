package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.backup.BackupMessage.Barrier;
import io.hotshard.cluster.backup.BackupMessage.CostRefusal;
import io.hotshard.cluster.backup.BackupMessage.GetBarrier;
import io.hotshard.cluster.backup.BackupMessage.LogChunk;
import io.hotshard.cluster.backup.BackupMessage.LogGap;
import io.hotshard.cluster.backup.BackupMessage.ReadArchive;
import io.hotshard.cluster.backup.BackupMessage.Refusal;
import io.hotshard.cluster.backup.ShardClient;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.feed.CostLimit;
import io.hotshard.protocol.feed.ExpiryProof;
import io.hotshard.protocol.feed.SourceCost;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Reads one shard's log from its cheapest replica that has it. One thread at a time. */
final class LogFetcher {
    /** Outlasts a node's restart. After it, later times no longer wait for the one replica that can have the next entry. */
    private static final long UNCERTAIN_EXPIRY_TIMEOUT_NS = 30_000_000_000L;

    private static final long LAG_CHECK_INTERVAL_NS = 1_000_000_000;

    /** After this many reads, a cheaper replica may have returned. */
    private static final int COST_RESET_INTERVAL = 50;

    private final BackupEnvironment environment;
    private final ShardClient client;
    private final int shardId;
    private final int chunkBytes;
    private final CostLimit costLimit = new CostLimit();
    private int replicaIndex = CostLimit.PREFERRED_REPLICA_INDEX;
    private long readCount;

    /** When a replica first reported the expiry of the next entry, or Long.MAX_VALUE. */
    private long firstExpiryNs = Long.MAX_VALUE;

    private boolean suspectsExpiry;
    private ExpiryProof expiryProof = new ExpiryProof();
    private long nextLagCheckNs;

    // The leader's commit index at the last check of the lag, and the number of unread entries then.
    private long checkedCommitIndex;
    private long checkedBacklogCount;

    LogFetcher(BackupEnvironment environment, ShardClient client, int shardId, int chunkBytes) {
        this.environment = environment;
        this.client = client;
        this.shardId = shardId;
        this.chunkBytes = chunkBytes;
        this.nextLagCheckNs = environment.getMonotonicNs();
    }

    /** Returns a LogChunk, a LogGap if no replica will continue position, or a Refusal. */
    BackupMessage fetchEntries(long afterIndex, HistoryPosition position, long archivedTimeMs)
            throws InterruptedIOException {
        if (++readCount % COST_RESET_INTERVAL == 0) {
            costLimit.resetLimit(SourceCost.FOLLOWER);
        }
        List<Integer> nodeIds = client.getReplicaNodeIds(shardId);
        Map<Integer, String> failuresByNodeId = new TreeMap<>();
        Set<Integer> expiredNodeIds = new TreeSet<>();
        Set<Integer> unreachableNodeIds = new TreeSet<>();
        for (boolean isLastRound = false; !isLastRound; costLimit.raiseLimit()) {
            int maxCost = costLimit.getMaxCost();
            isLastRound = maxCost == SourceCost.UNLIMITED;
            for (int attempt = 0; attempt < nodeIds.size(); attempt++, skipReplica()) {
                int nodeId = nodeIds.get(Math.floorMod(replicaIndex, nodeIds.size()));
                if (unreachableNodeIds.contains(nodeId) || expiredNodeIds.contains(nodeId)) {
                    continue;
                }
                try {
                    BackupMessage reply = environment.sendRequest(
                            nodeId,
                            shardId,
                            new ReadArchive(afterIndex, position, chunkBytes, maxCost, archivedTimeMs));
                    if (reply instanceof LogGap gap && !gap.isHistoryLost()) {
                        expiredNodeIds.add(nodeId);
                        if (expiryProof.recordExpiry(nodeId, nodeIds)) {
                            return gap;
                        }
                    } else if (reply instanceof LogChunk || reply instanceof LogGap) {
                        costLimit.recordProgress();
                        firstExpiryNs = Long.MAX_VALUE;
                        suspectsExpiry = false;
                        expiryProof = new ExpiryProof();
                        return reply;
                    } else if (reply instanceof CostRefusal refusal) {
                        costLimit.recordRefusal(refusal.cost());
                    } else {
                        failuresByNodeId.put(nodeId, reply.toString());
                    }
                } catch (IOException e) {
                    // Throws if the worker is stopping.
                    environment.sleepFor(0);
                    unreachableNodeIds.add(nodeId);
                    failuresByNodeId.put(nodeId, String.valueOf(e.getMessage()));
                }
            }
        }
        costLimit.resetLimit(SourceCost.FOLLOWER);
        if (!expiredNodeIds.isEmpty()) {
            firstExpiryNs = Math.min(firstExpiryNs, environment.getMonotonicNs());
            suspectsExpiry = environment.getMonotonicNs() - firstExpiryNs >= UNCERTAIN_EXPIRY_TIMEOUT_NS;
        }
        return new Refusal(
                "no replica serves the log; expiredNodeIds=" + expiredNodeIds + "; by node ID: " + failuresByNodeId);
    }

    /** Returns whether the next entry has long been missing from all replicas that answer. */
    boolean suspectsExpiry() {
        return suspectsExpiry;
    }

    /**
     * Leaves a replica that delivers entries, but has not reached the leader's commit index of the previous check.
     *
     * @param index that of the last entry that was read
     * @param isBehind whether the replica has further entries. Then only a growing backlog shows that another could be faster.
     */
    void replaceSlowReplica(long index, boolean isBehind) throws InterruptedIOException {
        if (environment.getMonotonicNs() < nextLagCheckNs) {
            return;
        }
        try {
            long commitIndex = client.askReplicasInTurn(shardId, new GetBarrier(), Barrier.class)
                    .commitIndex();
            if (index < checkedCommitIndex && !isBehind) {
                replaceStalledReplica();
            } else if (index < checkedCommitIndex && commitIndex - index >= checkedBacklogCount) {
                skipReplica();
            }
            checkedCommitIndex = commitIndex;
            checkedBacklogCount = commitIndex - index;
        } catch (IOException _) {
            // Without a leader, nothing commits. This throws if the worker is stopping.
            environment.sleepFor(0);
        }
        nextLagCheckNs = environment.getMonotonicNs() + LAG_CHECK_INTERVAL_NS;
    }

    long getMonotonicNs() {
        return environment.getMonotonicNs();
    }

    /** Makes the next read start at another replica. */
    private void skipReplica() {
        replicaIndex++;
    }

    /** Reports that the last replica answers, but lags behind its leader. */
    void replaceStalledReplica() {
        skipReplica();
        costLimit.resetLimit(SourceCost.UNLIMITED);
    }
}
