package io.hotshard.cluster.controller;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.FinalizedVersion;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.cluster.directory.Versions;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The next version of the cluster state, while it is being decided. */
public final class Plan {
    private static final Pattern SETTING_NAME = Pattern.compile("[\\w.-]{1,64}");

    private final long baseVersion;
    private final long version;
    private ClusterState state;

    public Plan(ClusterState state) {
        this(state, state.getVersion() + 1);
    }

    Plan(ClusterState state, long version) {
        this.version = version;
        this.baseVersion = state.getVersion();
        this.state = state;
    }

    /** Returns the state with the changes so far. */
    public ClusterState getState() {
        return state;
    }

    /** Sets a setting, unless it has this value already. Throws IllegalArgumentException past a limit. */
    public void putSetting(String name, byte[] value) {
        if (!SETTING_NAME.matcher(name).matches() || value.length > SettingRecord.getMaxValueBytes(name)) {
            throw new IllegalArgumentException("a setting's name must match " + SETTING_NAME + ", and its value of "
                    + value.length + " bytes must not exceed " + SettingRecord.getMaxValueBytes(name));
        }
        SettingRecord current = state.findSetting(name);
        if (current == null && !canAddSetting(name)) {
            throw new IllegalArgumentException("setting " + name + " would exceed " + SettingRecord.MAX_COUNT
                    + " settings, or has the hash of another name");
        }
        int totalBytes = value.length
                + state.getSettings().stream()
                        .filter(other -> !other.name().equals(name))
                        .mapToInt(other -> other.value().length)
                        .sum();
        if (totalBytes > SettingRecord.MAX_TOTAL_BYTES) {
            throw new IllegalArgumentException("with setting " + name + ", totalBytes=" + totalBytes + " would exceed "
                    + SettingRecord.MAX_TOTAL_BYTES);
        }
        if (current == null || !Arrays.equals(current.value(), value)) {
            putSetting(new SettingRecord(name, getNextSettingVersion(name, current), value, false));
        }
    }

    /**
     * The higher version wins when a node returns with a lost history, so the first change in an epoch skips to that epoch.
     * A deployment has its own revisions, and a lost cluster version must not be undone.
     */
    private long getNextSettingVersion(String name, @Nullable SettingRecord current) {
        long nextVersion = current == null ? 1 : current.version() + 1;
        return name.equals(Deployment.SETTING_NAME) || name.equals(FinalizedVersion.SETTING_NAME)
                ? nextVersion
                : Math.max(nextVersion, Versions.getEpochStart(version));
    }

    /**
     * Runs step, and applies to its changes the checks of the controllers, nodes and replicas that will read them.
     *
     * @throws IllegalArgumentException if step throws it, or if a check fails; the plan then has none of those changes
     */
    void applyValidated(Runnable step) {
        ClusterState previousState = state;
        try {
            step.run();
            if (!state.equals(previousState)) {
                state.validateRecords();
                DirectoryShard.validateSnapshotSize(state);
                state.getShards().forEach(shard -> validateMembers(shard, previousState.findShard(shard.shardId())));
            }
        } catch (IllegalArgumentException e) {
            state = previousState;
            throw e;
        } catch (MalformedDataException e) {
            state = previousState;
            throw new IllegalArgumentException("the nodes would reject the resulting state: " + e.getMessage(), e);
        }
    }

    /** An invalid set that is stored already must not block other changes. {@link ProgressPolicy} replaces it. */
    private static void validateMembers(ShardRecord shard, @Nullable ShardRecord previous) {
        if ((previous == null || !previous.replicas().equals(shard.replicas()))
                && !shard.replicas().hasValidMembers()) {
            throw new IllegalArgumentException("shardId=" + shard.shardId() + " would reject " + shard.replicas());
        }
    }

    void putSetting(SettingRecord setting) {
        applyRecords(List.of(), List.of(), List.of(setting));
    }

    void putNode(NodeRecord node) {
        applyRecords(List.of(node), List.of(), List.of());
    }

    void putShard(ShardRecord shard) {
        if (!shard.equals(state.findShard(shard.shardId()))) {
            applyRecords(List.of(), List.of(shard), List.of());
        }
    }

    /** Records shard, and takes its partitions from the shards that have isolated them so far. */
    void putIsolatingShard(ShardRecord shard) {
        shard.isolations().forEach(isolation -> endIsolation(isolation.getHash(), shard.shardId()));
        putShard(shard);
    }

    /**
     * Takes isolation from a destination with nodeCallsPerSecond that cannot receive the partition. If the partition comes
     * from a dedicated shard, it stays isolated there, even beside a partition that was to have that shard to itself.
     */
    void cancelIsolationMove(Isolation isolation, long nodeCallsPerSecond) {
        endIsolation(isolation.getHash());
        ShardRecord owner = state.getOwner(isolation.getHash());
        if (owner.hasIsolation()) {
            putShard(owner.withIsolation(isolation));
        } else if (owner.dedicated()) {
            putShard(owner.withIsolations(List.of(isolation), nodeCallsPerSecond));
        }
    }

    void endIsolation(long partitionHash) {
        endIsolation(partitionHash, Frames.NO_SHARD);
    }

    private void endIsolation(long partitionHash, int keptShardId) {
        ShardRecord shard = state.findIsolatingShard(partitionHash);
        if (shard != null && shard.shardId() != keptShardId) {
            putShard(shard.withoutIsolation(partitionHash));
        }
    }

    /** Records that range belongs to range.shardId, and to no other shard. */
    void assignRange(ShardRange range) {
        RangeMap ranges = state.getDirectory().getRangeMap().withRange(range);
        List<ShardRecord> changedShards = state.getDataShards().stream()
                .filter(shard -> shard.shardId() == range.shardId() || range.overlapsAny(shard.ranges()))
                .map(shard -> shard.withRanges(ranges.getRangesOfShard(shard.shardId())))
                .toList();
        applyRecords(List.of(), changedShards, List.of());
    }

    int getNextShardId() {
        return state.getDataShards().size();
    }

    /** Makes this plan a new version even if it changes no record. */
    void advanceVersion() {
        applyRecords(List.of(), List.of(), List.of());
    }

    StateDelta createDelta() {
        return state.selectChanges(baseVersion);
    }

    private boolean canAddSetting(String name) {
        return state.getSettings().size() < SettingRecord.MAX_COUNT
                && state.getSettings().stream().noneMatch(other -> other.name().hashCode() == name.hashCode());
    }

    private void applyRecords(List<NodeRecord> nodes, List<ShardRecord> shards, List<SettingRecord> settings) {
        state = state.applyDelta(new StateDelta(baseVersion, version, nodes, shards, settings));
    }
}
