package io.hotshard.cluster.backup;

import io.hotshard.cluster.backup.BackupMessage.GetLoad;
import io.hotshard.cluster.backup.BackupMessage.ReplicaLoad;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Chooses the replica from which each shard is copied, and limits what each node serves. Thread-safe. */
public final class SourceSelector {
    /** Above this rate of changes the cluster is busy, and scans are paced. A checkpoint has the same threshold. */
    public static final long MAX_QUIET_BYTES_PER_SECOND = 1_000_000;

    /** What one node scans while the cluster is busy. journal/design/backup.md has its effect on a sale. */
    private static final long PACED_BYTES_PER_SECOND = 16L << 20;
    /** Serving one scan counts as much as executing this many calls, when nodes are compared. */
    private static final long SCAN_CALLS_PER_SECOND = 30_000;

    private record Candidate(int nodeId, ReplicaLoad load) {}

    private final ShardClient client;
    private final Map<Integer, Integer> scanningNodeIdsByShardId = new TreeMap<>();

    public SourceSelector(ShardClient client) {
        this.client = client;
    }

    /** Returns the node of the least loaded follower. It avoids failedNodeId, and then the leader. */
    public int selectSource(int shardId, int failedNodeId) throws IOException {
        List<Candidate> candidates = new ArrayList<>();
        List<String> failures = new ArrayList<>();
        for (int nodeId : client.getReplicaNodeIds(shardId)) {
            try {
                candidates.add(
                        new Candidate(nodeId, client.askReplica(nodeId, shardId, new GetLoad(), ReplicaLoad.class)));
            } catch (IOException e) {
                failures.add(String.valueOf(e.getMessage()));
            }
        }
        if (candidates.isEmpty()) {
            throw new IOException("no replica can be copied " + failures);
        }
        return assignScan(shardId, candidates, failedNodeId);
    }

    public synchronized void endScan(int shardId) {
        scanningNodeIdsByShardId.remove(shardId);
    }

    /** Returns how long a paced scan on nodeId takes for byteCount. */
    public synchronized long computePacedDurationNs(int nodeId, int byteCount) {
        return TimeUnit.SECONDS.toNanos(byteCount) / PACED_BYTES_PER_SECOND * countScans(nodeId);
    }

    private synchronized int assignScan(int shardId, List<Candidate> candidates, int failedNodeId) {
        Comparator<Candidate> preference = Comparator.comparing(
                        (Candidate candidate) -> candidate.nodeId() == failedNodeId)
                .thenComparing(candidate -> candidate.load().isLeader())
                .thenComparingLong(candidate ->
                        candidate.load().callsPerSecond() + SCAN_CALLS_PER_SECOND * countScans(candidate.nodeId()));
        int nodeId = Collections.min(candidates, preference).nodeId();
        scanningNodeIdsByShardId.put(shardId, nodeId);
        return nodeId;
    }

    private int countScans(int nodeId) {
        return Collections.frequency(scanningNodeIdsByShardId.values(), nodeId);
    }
}
