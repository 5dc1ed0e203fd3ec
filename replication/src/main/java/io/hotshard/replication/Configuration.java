package io.hotshard.replication;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.UnsupportedFormatException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The voters of a shard and their identities. A configuration takes effect on a replica as soon as its entry is in that
 * replica's log.
 *
 * @param index the index of the entry that set the voters; 0 for the initial voters until the first leader logs them
 * @param version that of the change that leads to voterNodeIds
 * @param previousVersion that of the change before, which was complete when this one began
 * @param voterNodeIds in the order in which they stand for election
 * @param outgoingVoterNodeIds the previous voters if the configuration is joint, and otherwise empty
 * @param dataNodeIds see {@link Members}
 * @param outgoingDataNodeIds the same for outgoingVoterNodeIds
 */
record Configuration(
        long index,
        long version,
        long previousVersion,
        List<Integer> voterNodeIds,
        List<Integer> outgoingVoterNodeIds,
        List<Integer> dataNodeIds,
        List<Integer> outgoingDataNodeIds,
        Registry registry) {
    static final int MAX_VOTER_COUNT = 7;
    /** What a replica has until a leader sends it the first entry or a checkpoint. */
    static final Configuration NONE =
            new Configuration(0, -1, -1, List.of(), List.of(), List.of(), List.of(), Registry.EMPTY);

    private static final int FORMAT_VERSION = 3;
    private static final int VERSION_WITHOUT_ARBITERS = 2;
    private static final int VERSION_WITHOUT_REGISTRY = 1;

    static Configuration createInitial(List<Integer> voterNodeIds) {
        return createUnlogged(0, voterNodeIds, Registry.EMPTY);
    }

    private static Configuration createUnlogged(long version, List<Integer> voterNodeIds, Registry registry) {
        List<Integer> nodeIds = copyValidVoters(voterNodeIds);
        return new Configuration(0, version, version, nodeIds, List.of(), nodeIds, List.of(), registry);
    }

    static List<Integer> copyValidVoters(List<Integer> voterNodeIds) {
        if (voterNodeIds.isEmpty() || !isValidList(voterNodeIds)) {
            throw new IllegalArgumentException("voterNodeIds=" + voterNodeIds + " must be 1 to " + MAX_VOTER_COUNT
                    + " distinct, non-negative IDs");
        }
        return List.copyOf(voterNodeIds);
    }

    private static boolean isValidList(List<Integer> nodeIds) {
        return nodeIds.size() <= MAX_VOTER_COUNT
                && Set.copyOf(nodeIds).size() == nodeIds.size()
                && nodeIds.stream().allMatch(nodeId -> nodeId >= 0);
    }

    Configuration createJoint(long entryIndex, long newVersion, Members members) {
        return new Configuration(
                entryIndex,
                newVersion,
                version,
                members.voterNodeIds(),
                voterNodeIds,
                members.dataNodeIds(),
                dataNodeIds,
                registry);
    }

    Configuration createFinal(long entryIndex) {
        return new Configuration(
                entryIndex,
                version,
                previousVersion,
                voterNodeIds,
                List.of(),
                dataNodeIds,
                List.of(),
                registry.retainNodes(getMembers().listNodeIds()));
    }

    /** The first registry also logs the initial voters, so that an empty replica learns them like any others. */
    Configuration withRegistry(Registry newRegistry) {
        return new Configuration(
                index == 0 ? newRegistry.index() : index,
                version,
                previousVersion,
                voterNodeIds,
                outgoingVoterNodeIds,
                dataNodeIds,
                outgoingDataNodeIds,
                newRegistry);
    }

    /** Registers no replica, so only forced votes count, and the winner's first entry logs newVoterNodeIds. */
    Configuration withForcedVoters(List<Integer> newVoterNodeIds) {
        // Forced voters include no arbiter, so the change that added one must take effect again.
        long knownVersion = Math.max(hasArbiter() ? version - 1 : version, 0);
        return createUnlogged(knownVersion, newVoterNodeIds, registry.retainNodes(List.of()));
    }

    /** Returns the members to which a joint configuration leads. There must be voters. */
    Members getMembers() {
        return new Members(voterNodeIds, dataNodeIds);
    }

    boolean hasArbiter() {
        return listMemberNodeIds().stream().anyMatch(this::isArbiter);
    }

    boolean isVoter(int nodeId) {
        return voterNodeIds.contains(nodeId) || outgoingVoterNodeIds.contains(nodeId);
    }

    boolean isArbiter(int nodeId) {
        return isVoter(nodeId) && !dataNodeIds.contains(nodeId) && !outgoingDataNodeIds.contains(nodeId);
    }

    long getEntryIndex() {
        return Math.max(index, registry.index());
    }

    Trust evaluateTrust(int nodeId, Identity identity) {
        Registration registration = registry.findRegistration(nodeId);
        if (registration != null) {
            return registration.evaluateTrust(identity);
        }
        // The first election after the creation or the upgrade needs all voters, and its winner registers them.
        boolean initial = index == 0 && identity.directoryId() == Identity.INITIAL_DIRECTORY_ID;
        boolean upgrading = registry.index() == 0 && identity.directoryId() == Identity.UPGRADED_DIRECTORY_ID;
        return initial || upgrading ? Trust.UNVERIFIED : Trust.EXCLUDED;
    }

    boolean isJoint() {
        return !outgoingVoterNodeIds.isEmpty();
    }

    /** Returns the voters, those that are only outgoing, and the demoted replicas. An index in this list is a rank. */
    List<Integer> listMemberNodeIds() {
        return Stream.of(voterNodeIds, outgoingVoterNodeIds, dataNodeIds, outgoingDataNodeIds)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    byte[] encodeBytes() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeLong(index);
        writer.writeLong(version);
        writer.writeLong(previousVersion);
        for (List<Integer> nodeIds : List.of(voterNodeIds, outgoingVoterNodeIds, dataNodeIds, outgoingDataNodeIds)) {
            writer.writeVarLong(nodeIds.size());
            nodeIds.forEach(writer::writeVarLong);
        }
        registry.writeTo(writer);
        return writer.toByteArray();
    }

    static Configuration decodeBytes(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int format = reader.readByte();
        UnsupportedFormatException.checkVersion(
                "the voter configuration", format, VERSION_WITHOUT_REGISTRY, FORMAT_VERSION);
        long index = reader.readLong();
        long version = reader.readLong();
        long previousVersion = reader.readLong();
        List<Integer> voterNodeIds = readNodeIds(reader);
        List<Integer> outgoingVoterNodeIds = readNodeIds(reader);
        return new Configuration(
                index,
                version,
                previousVersion,
                voterNodeIds,
                outgoingVoterNodeIds,
                format == FORMAT_VERSION ? readNodeIds(reader) : voterNodeIds,
                format == FORMAT_VERSION ? readNodeIds(reader) : outgoingVoterNodeIds,
                format >= VERSION_WITHOUT_ARBITERS ? Registry.readFrom(reader) : Registry.EMPTY);
    }

    static List<Integer> readNodeIds(ByteReader reader) {
        List<Integer> nodeIds = new ArrayList<>();
        for (int remainingCount = reader.readLength(); remainingCount > 0; remainingCount--) {
            nodeIds.add(reader.readVarInt());
        }
        if (!isValidList(nodeIds)) {
            throw new MalformedDataException("configuration has " + nodeIds.size() + " voters, or one voter twice");
        }
        return List.copyOf(nodeIds);
    }
}
