package io.hotshard.cluster.agent;

import io.hotshard.cluster.directory.ClusterState;
import java.util.stream.Collectors;
import java.util.HashSet;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.jspecify.annotations.Nullable;
import java.util.Set;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;

import io.hotshard.cluster.agent.NodeFiles.Marker;

/** Creates, opens and deletes this node's replicas until they match the cluster state. */
final class ReplicaSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSupervisor.class);

    private final int nodeId;
    private final long incarnation;
    private final NodeHost host;
    private final NodeFiles files;
    private final FileTasks tasks;
    private final SortedMap<Integer, Marker> markersByShardId;
    private final SortedSet<Integer> openShardIds = new TreeSet<>();
    private final Set<Integer> busyShardIds = new HashSet<>();
    private ClusterState state = ClusterState.EMPTY;
    private SortedSet<Integer> assignedShardIds = new TreeSet<>();

    /** Blocks, to read the markers and to finish interrupted deletions. */
    ReplicaSupervisor(int nodeId, long incarnation, NodeHost host, NodeFiles files, FileTasks tasks) throws IOException {
        this.nodeId = nodeId;
        this.incarnation = incarnation;
        this.host = host;
        this.files = files;
        this.tasks = tasks;
        markersByShardId = files.readMarkers();
        for (Marker marker : markersByShardId.values()) {
            if (marker.tombstone()) {
                files.deleteReplicaFiles(marker.shardId());
            }
        }
    }

    SortedSet<Integer> getOpenShardIds() {
        return openShardIds;
    }

    /** Returns the shards whose replicas have not been deleted. */
    List<Integer> getStoredShardIds() {
        return markersByShardId.values().stream()
                .filter(marker -> !marker.tombstone())
                .map(Marker::shardId)
                .toList();
    }

    void applyState(ClusterState newState) {
        state = newState;
        assignedShardIds = state.getShardsOnNode(nodeId).stream()
                .map(ShardRecord::shardId)
                .collect(Collectors.toCollection(TreeSet::new));
        reconcileReplicas();
    }

    /** Also retries the steps that failed. */
    void reconcileReplicas() {
        assignedShardIds.forEach(this::reconcileReplica);
        getStoredShardIds().forEach(this::reconcileReplica);
    }

    private void reconcileReplica(int shardId) {
        if (busyShardIds.contains(shardId)) {
            return;
        }
        Marker marker = markersByShardId.get(shardId);
        boolean stateIsNewer = marker == null || state.getVersion() > marker.version();
        if (marker == null || marker.tombstone()) {
            if (stateIsNewer && assignedShardIds.contains(shardId)) {
                createReplica(state.getShard(shardId), marker);
            }
        } else if (stateIsNewer && !assignedShardIds.contains(shardId)) {
            deleteReplica(marker);
        } else if (openShardIds.add(shardId)) {
            host.openReplica(shardId);
        }
    }

    private void createReplica(ShardRecord shard, @Nullable Marker tombstone) {
        boolean founding = tombstone == null && shard.replicas().founderIncarnations().contains(incarnation);
        List<Integer> foundingVoterNodeIds = founding ? shard.getVoterNodeIds() : List.of();
        Marker marker = new Marker(shard.shardId(), state.getVersion(), false);
        busyShardIds.add(shard.shardId());
        tasks.submitWork(
                "create the replica of shardId=" + shard.shardId(),
                () -> files.createReplica(marker, tombstone, foundingVoterNodeIds),
                succeeded -> finishStep(marker, succeeded));
    }

    private void deleteReplica(Marker marker) {
        int shardId = marker.shardId();
        Marker tombstone = new Marker(shardId, state.getVersion(), true);
        LOGGER.info("Deleting the replica of shardId={}, which directory version={} omits", shardId, state.getVersion());
        busyShardIds.add(shardId);
        openShardIds.remove(shardId);
        host.closeReplica(shardId, () -> host.executeTask(() -> storeTombstone(marker, tombstone)));
    }

    /** The tombstone precedes the deletion, so that the node never opens a partly deleted replica. */
    private void storeTombstone(Marker marker, Marker tombstone) {
        String description = "delete the replica of shardId=" + marker.shardId();
        tasks.submitWork(description, () -> files.replaceMarker(marker, tombstone), succeeded -> {
            if (succeeded) {
                tasks.submitWork(description, () -> files.deleteReplicaFiles(marker.shardId()), _ -> {});
            }
            finishStep(tombstone, succeeded);
        });
    }

    private void finishStep(Marker marker, boolean succeeded) {
        busyShardIds.remove(marker.shardId());
        if (succeeded) {
            markersByShardId.put(marker.shardId(), marker);
            reconcileReplica(marker.shardId());
        }
    }
}
