package io.hotshard.replication;

import io.hotshard.replication.Message.RemovalNotice;
import io.hotshard.storage.checkpoint.CheckpointTransfer;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's latest configuration. It is derived from the log and the checkpoint and stored nowhere else, so it
 * agrees with the log's last position after any truncation, installation or restore.
 */
final class Membership {
    private final int nodeId;
    private final Log log;
    private final CheckpointTransfer checkpoints;
    private final Configuration initialConfiguration;

    private Configuration loggedConfiguration = Configuration.NONE;
    /** Replace the voters of loggedConfiguration until that changes. */
    private List<Integer> forcedVoterNodeIds = List.of();

    private Configuration configuration = Configuration.NONE;
    private List<Integer> memberNodeIds = List.of();
    private Quorum quorum = new Quorum(List.of(), List.of());
    private Quorum dataQuorum = quorum;
    private boolean hasArbiter;
    private int ownRank;
    private @Nullable RemovalNotice removalNotice;

    Membership(int nodeId, Log log, CheckpointTransfer checkpoints, Configuration initialConfiguration) {
        this.nodeId = nodeId;
        this.log = log;
        this.checkpoints = checkpoints;
        this.initialConfiguration = initialConfiguration;
        reloadConfiguration();
    }

    /**
     * Not stored: like a forced verification, it ends with the process unless a leader has logged the voters. An empty
     * list restores the logged ones.
     */
    void setForcedVoters(List<Integer> voterNodeIds) {
        forcedVoterNodeIds = voterNodeIds;
        reloadConfiguration();
    }

    /** Call this after appending a configuration entry, and after truncating or resetting the log. */
    void reloadConfiguration() {
        Configuration latest = readConfigurationAt(Long.MAX_VALUE);
        if (!latest.equals(loggedConfiguration)) {
            loggedConfiguration = latest;
            forcedVoterNodeIds = List.of();
        }
        configuration = forcedVoterNodeIds.isEmpty() ? latest : latest.withForcedVoters(forcedVoterNodeIds);
        memberNodeIds = configuration.listMemberNodeIds();
        quorum = new Quorum(configuration.voterNodeIds(), configuration.outgoingVoterNodeIds());
        dataQuorum = new Quorum(configuration.dataNodeIds(), configuration.outgoingDataNodeIds());
        hasArbiter = configuration.hasArbiter();
        ownRank = getRank(nodeId);
    }

    /** Returns the configuration in effect at index, which must not precede the checkpoint. */
    Configuration findConfigurationAt(long index) {
        return loggedConfiguration.getEntryIndex() <= index ? loggedConfiguration : readConfigurationAt(index);
    }

    private Configuration readConfigurationAt(long index) {
        for (LogEntry entry : log.getPinnedEntries().reversed()) {
            if (entry.index() <= index
                    && entry.index() > checkpoints.getCheckpointPosition().index()) {
                return Configuration.decodeBytes(entry.payload());
            }
        }
        byte[] metadata = checkpoints.findCheckpointMetadata();
        return metadata == null ? initialConfiguration : Configuration.decodeBytes(metadata);
    }

    Configuration getConfiguration() {
        return configuration;
    }

    Quorum getQuorum() {
        return quorum;
    }

    /** Returns the rule over the data replicas, demoted ones included. It counts copies, so add each as verified. */
    Quorum getDataQuorum() {
        return dataQuorum;
    }

    boolean hasArbiter() {
        return hasArbiter;
    }

    /** Returns the voters and the demoted replicas of both halves, by rank. */
    List<Integer> getMemberNodeIds() {
        return memberNodeIds;
    }

    /** A lower rank is preferred as leader. Nodes that are no members share the highest. */
    int getRank(int otherNodeId) {
        int rank = memberNodeIds.indexOf(otherNodeId);
        return rank < 0 ? memberNodeIds.size() : rank;
    }

    int getOwnRank() {
        return ownRank;
    }

    boolean isMember(int otherNodeId) {
        return memberNodeIds.contains(otherNodeId);
    }

    boolean allowsCandidacy() {
        return ownRank < memberNodeIds.size() && removalNotice == null;
    }

    /** Returns whether no change is in progress, as far as the log tells. */
    boolean isSettled(long commitIndex) {
        return !configuration.isJoint() && configuration.index() <= commitIndex;
    }

    /** Ignores a notice from a peer that has not yet received the configuration that adds this replica. */
    void handleRemovalNotice(RemovalNotice notice) {
        if (notice.configurationIndex() > configuration.index()) {
            removalNotice = notice;
        }
    }

    void clearRemovalNotice() {
        removalNotice = null;
    }

    MembershipStatus getStatus(long commitIndex, List<Integer> learnerNodeIds) {
        long committedVersion = isSettled(commitIndex) ? configuration.version() : configuration.previousVersion();
        return new MembershipStatus(
                configuration.voterNodeIds(),
                configuration.outgoingVoterNodeIds(),
                configuration.dataNodeIds(),
                configuration.outgoingDataNodeIds(),
                learnerNodeIds,
                configuration.index(),
                !memberNodeIds.isEmpty() && configuration.index() <= commitIndex,
                removalNotice == null ? committedVersion : removalNotice.version(),
                removalNotice != null);
    }
}
