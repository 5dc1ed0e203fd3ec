package io.hotshard.cluster.agent;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.agent.NodeFiles.Marker;
import io.hotshard.cluster.agent.NodeFiles.MarkerKind;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.ControlMessage.RemovalConfirmation;
import io.hotshard.cluster.tree.ControlMessage.RemovalQuery;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.replication.StoredHistory;
import io.hotshard.storage.disk.UnreadableFileException;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, opens and deletes this node's replicas until they match the cluster state. */
final class ReplicaSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSupervisor.class);

    private final int nodeId;
    private final long incarnation;
    private final ControlOptions options;
    private final ShardEnvironment environment;
    private final NodeHost host;
    private final NodeFiles files;
    private final FileTasks tasks;
    private final SortedMap<Integer, Marker> markersByShardId;
    private final SortedSet<Integer> openShardIds = new TreeSet<>();
    private final Set<Integer> busyShardIds = new HashSet<>();
    private final Map<Integer, RemovalChecker> removalCheckersByShardId = new HashMap<>();

    /** The tombstones whose storage has failed. Each can be on disk, so its replica must not reopen. */
    private final Map<Integer, Marker> unstoredTombstonesByShardId = new HashMap<>();

    /** The tombstones whose files remain after a failed deletion. */
    private final Set<Marker> undeletedTombstones = new LinkedHashSet<>();

    /** The abandoned shards whose last use that this node knows of has ended in the directory's history. */
    private final Set<Integer> vacatedShardIds = new HashSet<>();

    /** The abandonments that do not cover this node's replica, by {@link #deleteUnusedReplica}. */
    private final Map<Integer, ReplicaSet> unprovenAbandonmentsByShardId = new HashMap<>();

    private ClusterState state = ClusterState.EMPTY;
    private final SortedMap<Integer, MarkerKind> assignedKindsByShardId = new TreeMap<>();

    /** Blocks, to read the markers. */
    ReplicaSupervisor(
            int nodeId,
            long incarnation,
            ControlOptions options,
            ShardEnvironment environment,
            NodeHost host,
            NodeFiles files,
            FileTasks tasks)
            throws IOException {
        this.nodeId = nodeId;
        this.incarnation = incarnation;
        this.options = options;
        this.environment = environment;
        this.host = host;
        this.files = files;
        this.tasks = tasks;
        markersByShardId = files.readMarkers();
    }

    /**
     * Finishes the deletions that a crash may have interrupted. It skips a shard whose next replica is being created, because
     * the creation deletes the old files itself, and a later deletion would remove the new ones.
     */
    void resumeDeletions() {
        markersByShardId.values().stream()
                .filter(marker -> marker.isTombstone() && !busyShardIds.contains(marker.shardId()))
                .forEach(this::deleteFiles);
    }

    SortedSet<Integer> getOpenShardIds() {
        return openShardIds;
    }

    /** Returns the shards whose replicas have not been deleted. */
    List<Integer> getStoredShardIds() {
        return markersByShardId.values().stream()
                .filter(marker -> !marker.isTombstone())
                .map(Marker::shardId)
                .toList();
    }

    /** Returns work that stores the markers which another program has removed. A replica without one would never be deleted. */
    FileTasks.Work planMarkerRepair() {
        List<Marker> markers = List.copyOf(markersByShardId.values());
        return () -> files.restoreMarkers(markers);
    }

    void applyState(ClusterState newState) {
        getStoredShardIds().stream()
                .filter(shardId -> hasEndedKnownUse(newState, shardId))
                .forEach(vacatedShardIds::add);
        state = newState;
        assignedKindsByShardId.clear();
        for (ShardRecord shard : state.getShardsWithMember(nodeId)) {
            boolean isArbiter = shard.replicas().listArbiterHostIds().contains(nodeId);
            assignedKindsByShardId.put(shard.shardId(), isArbiter ? MarkerKind.ARBITER : MarkerKind.REPLICA);
        }
        removalCheckersByShardId
                .keySet()
                .removeIf(shardId -> assignedKindsByShardId.get(shardId) == MarkerKind.REPLICA);
        reconcileReplicas();
    }

    /**
     * Nodes that were restored from copies can have lost a use of the shard. They have not lost the one in this node's state if
     * their record of the spare shard descends from its record, because other shards had then committed its ranges.
     */
    private boolean hasEndedKnownUse(ClusterState newState, int shardId) {
        ShardRecord knownShard = state.findShard(shardId);
        ShardRecord newShard = newState.findShard(shardId);
        return knownShard != null
                && !knownShard.isSpare()
                && newShard != null
                && newShard.replicas().isAbandonedAsUnusedAfter(state.getVersion());
    }

    void handleRemovalQuery(int senderNodeId, RemovalQuery query) {
        host.submitToReplica(query.shardId(), replica -> {
            if (replica.confirmRemoval(senderNodeId, query.commitPoint())) {
                byte[] frame = new RemovalConfirmation(query).encodeFrame();
                host.executeTask(() -> environment.network().sendFrame(senderNodeId, frame));
            }
        });
    }

    void handleRemovalConfirmation(int senderNodeId, RemovalQuery query) {
        RemovalChecker checker = removalCheckersByShardId.get(query.shardId());
        if (checker != null) {
            checker.handleConfirmation(senderNodeId, query);
        }
    }

    /** Also retries the steps that failed. */
    void reconcileReplicas() {
        assignedKindsByShardId.keySet().forEach(this::reconcileReplica);
        getStoredShardIds().forEach(this::reconcileReplica);
        retryDeletions();
    }

    /** Like {@link #resumeDeletions}, it never follows the creation of the shard's next replica. */
    private void retryDeletions() {
        for (Marker tombstone : List.copyOf(undeletedTombstones)) {
            if (!busyShardIds.contains(tombstone.shardId())) {
                undeletedTombstones.remove(tombstone);
                if (tombstone.equals(markersByShardId.get(tombstone.shardId()))) {
                    deleteFiles(tombstone);
                }
            }
        }
    }

    private void reconcileReplica(int shardId) {
        if (busyShardIds.contains(shardId)) {
            return;
        }
        Marker marker = markersByShardId.get(shardId);
        if (marker == null || marker.isTombstone()) {
            MarkerKind kind = assignedKindsByShardId.get(shardId);
            // The version of a tombstone can assign the other role, and may be the last while the directory is down.
            if (kind != null && (marker == null || state.getVersion() >= marker.version())) {
                createReplica(state.getShard(shardId), kind, marker);
            }
            return;
        }
        Marker unstoredTombstone = unstoredTombstonesByShardId.remove(shardId);
        if (unstoredTombstone != null) {
            busyShardIds.add(shardId);
            storeTombstone(marker, unstoredTombstone);
            return;
        }
        if (openShardIds.add(shardId)) {
            host.openReplica(shardId, marker.kind() == MarkerKind.ARBITER);
        }
        if (state.getVersion() <= marker.version() || isAssigned(marker)) {
            return;
        }
        ShardRecord shard = state.findShard(shardId);
        if (marker.kind() == MarkerKind.ARBITER) {
            // An arbiter has no data.
            deleteReplica(marker);
        } else if (marker.isCreatedInV3() && shard != null && isRecordedAsUnused(shard)) {
            deleteUnusedReplica(marker, shard.replicas());
        } else {
            deleteReplicaIfRemoved(marker);
        }
    }

    private boolean isRecordedAsUnused(ShardRecord shard) {
        return !shard.replicas().equals(unprovenAbandonmentsByShardId.get(shard.shardId()))
                && (shard.replicas().isAbandonedAsUnused()
                        || (shard.getDataNodeIds().isEmpty() && vacatedShardIds.contains(shard.shardId())));
    }

    /**
     * Other shards have committed all ranges of the uses that the directory knows. A replica does not wait for its node's
     * cache, so it can have a later use, which neither any cache nor a restored directory shows. Each use starts with a
     * new membership version, so the replica's own files decide. A controller of release 0.4.0 reuses a spare without one,
     * so this requires {@link Marker#isCreatedInV3}.
     */
    private void deleteUnusedReplica(Marker marker, ReplicaSet abandonment) {
        int shardId = marker.shardId();
        AtomicBoolean isCovered = new AtomicBoolean();
        // The files of a replica that is opening or writing can appear damaged.
        closeReplica(
                shardId,
                () -> tasks.submitWork(
                        "read the membership version of shardId=" + shardId,
                        () -> isCovered.set(precedesAbandonment(shardId, abandonment)),
                        succeeded -> {
                            if (isCovered.get()
                                    && abandonment.equals(
                                            state.getShard(shardId).replicas())) {
                                storeTombstone(marker, startDeletion(shardId));
                                return;
                            }
                            if (succeeded && !isCovered.get()) {
                                unprovenAbandonmentsByShardId.put(shardId, abandonment);
                            }
                            busyShardIds.remove(shardId);
                        }));
    }

    /** Blocks. Damaged files show no version, so only an abandonment that all nodes have confirmed covers them. */
    private boolean precedesAbandonment(int shardId, ReplicaSet abandonment) throws IOException {
        try {
            return StoredHistory.readFrom(host.getReplicaFiles(shardId)).getMembershipVersion() < abandonment.version();
        } catch (UnreadableFileException e) {
            // The next attempt can succeed.
            throw e;
        } catch (IOException e) {
            LOGGER.warn("Cannot read the membership version of shardId={}: {}", shardId, e.getMessage());
            return abandonment.isAbandonedAsUnused();
        }
    }

    private boolean isAssigned(Marker marker) {
        return assignedKindsByShardId.get(marker.shardId()) == marker.kind();
    }

    private void deleteReplicaIfRemoved(Marker marker) {
        int shardId = marker.shardId();
        ShardRecord shard = state.findShard(shardId);
        List<Integer> nodeIds = shard == null ? List.of() : shard.replicas().getNodeIds();
        // A shard whose creation was abandoned has version 0.
        boolean canBeLastCopy =
                nodeIds.isEmpty() && (shard == null || shard.replicas().version() > 0);
        Runnable deletion = () -> {
            if (marker.equals(markersByShardId.get(shardId))
                    && !busyShardIds.contains(shardId)
                    && !isAssigned(marker)) {
                deleteReplica(marker);
            }
        };
        removalCheckersByShardId
                .computeIfAbsent(
                        shardId,
                        _ -> new RemovalChecker(
                                shardId, host, environment, tasks, options.getChildTimeoutMs(), deletion))
                .checkRemoval(nodeIds, canBeLastCopy);
    }

    private void createReplica(ShardRecord shard, MarkerKind kind, @Nullable Marker tombstone) {
        long version = state.getVersion();
        boolean isV3Active = host.getClusterVersion() >= ClusterVersions.V3;
        AtomicReference<Marker> marker = new AtomicReference<>(new Marker(shard.shardId(), version, kind));
        busyShardIds.add(shard.shardId());
        tasks.submitWork(
                "create the replica of shardId=" + shard.shardId(),
                () -> {
                    if (prepareFiles(shard, tombstone != null) && isV3Active) {
                        marker.set(new Marker(shard.shardId(), version, kind, true));
                    }
                    files.replaceMarker(tombstone, Objects.requireNonNull(marker.get()));
                },
                succeeded -> finishStep(Objects.requireNonNull(marker.get()), succeeded));
    }

    /**
     * Blocks. Except for an initial voter, a replica starts empty, and counts in no quorum until it has caught up. Returns
     * false if earlier files remain, because the node has lost their marker.
     */
    private boolean prepareFiles(ShardRecord shard, boolean wasDeleted) throws IOException {
        if (wasDeleted) {
            files.deleteReplicaFiles(shard.shardId());
        } else if (shard.replicas().initialIncarnations().contains(incarnation)) {
            files.deleteReplicaFiles(shard.shardId());
            ShardReplica.format(host.getReplicaFiles(shard.shardId()), shard.getDataNodeIds());
        } else {
            return host.getReplicaFiles(shard.shardId()).listFiles().isEmpty();
        }
        return true;
    }

    private void deleteReplica(Marker marker) {
        Marker tombstone = startDeletion(marker.shardId());
        closeReplica(marker.shardId(), () -> storeTombstone(marker, tombstone));
    }

    /** Returns the tombstone to store. */
    private Marker startDeletion(int shardId) {
        LOGGER.info(
                "Deleting the replica of shardId={}, which directory version={} omits", shardId, state.getVersion());
        removalCheckersByShardId.remove(shardId);
        vacatedShardIds.remove(shardId);
        unprovenAbandonmentsByShardId.remove(shardId);
        return new Marker(shardId, state.getVersion(), MarkerKind.TOMBSTONE);
    }

    /** The shard is busy until a step that onClosed starts has finished. */
    private void closeReplica(int shardId, Runnable onClosed) {
        busyShardIds.add(shardId);
        openShardIds.remove(shardId);
        host.closeReplica(shardId, () -> host.executeTask(onClosed));
    }

    /** The tombstone precedes the deletion, so that the node never opens a partly deleted replica. */
    private void storeTombstone(Marker marker, Marker tombstone) {
        tasks.submitWork("store " + tombstone, () -> files.replaceMarker(marker, tombstone), succeeded -> {
            if (succeeded) {
                deleteFiles(tombstone);
            } else {
                unstoredTombstonesByShardId.put(tombstone.shardId(), tombstone);
            }
            finishStep(tombstone, succeeded);
        });
    }

    private void deleteFiles(Marker tombstone) {
        int shardId = tombstone.shardId();
        tasks.submitWork(
                "delete the files of shardId=" + shardId, () -> files.deleteReplicaFiles(shardId), succeeded -> {
                    if (!succeeded) {
                        undeletedTombstones.add(tombstone);
                    }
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
