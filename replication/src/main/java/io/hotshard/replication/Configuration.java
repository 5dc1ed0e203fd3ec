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
 * @param voterNodeIds the preferred leader first
 * @param outgoingVoterNodeIds the previous voters if the configuration is joint, and otherwise empty
 */
record Configuration(
        long index,
        long version,
        long previousVersion,
        List<Integer> voterNodeIds,
        List<Integer> outgoingVoterNodeIds,
        Registry registry) {
    static final int MAX_VOTER_COUNT = 7;
    /** What a replica has until a leader sends it the first entry or a checkpoint. */
    static final Configuration NONE = new Configuration(0, -1, -1, List.of(), List.of(), Registry.EMPTY);

    private static final int FORMAT_VERSION = 2;
    private static final int VERSION_WITHOUT_REGISTRY = 1;

    static Configuration createInitial(List<Integer> voterNodeIds) {
        return new Configuration(0, 0, 0, copyValidVoters(voterNodeIds), List.of(), Registry.EMPTY);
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

    Configuration createJoint(long entryIndex, long newVersion, List<Integer> newVoterNodeIds) {
        return new Configuration(entryIndex, newVersion, version, newVoterNodeIds, voterNodeIds, registry);
    }

    Configuration createFinal(long entryIndex) {
        return new Configuration(
                entryIndex, version, previousVersion, voterNodeIds, List.of(), registry.retainNodes(voterNodeIds));
    }

    /** The first registry also logs the initial voters, so that an empty replica learns them like any others. */
    Configuration withRegistry(Registry newRegistry) {
        return new Configuration(
                index == 0 ? newRegistry.index() : index,
                version,
                previousVersion,
                voterNodeIds,
                outgoingVoterNodeIds,
                newRegistry);
    }

    /** Registers no replica, so only forced votes count, and the winner's first entry logs newVoterNodeIds. */
    Configuration withForcedVoters(List<Integer> newVoterNodeIds) {
        long knownVersion = Math.max(version, 0);
        return new Configuration(
                0,
                knownVersion,
                knownVersion,
                copyValidVoters(newVoterNodeIds),
                List.of(),
                registry.retainNodes(List.of()));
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

    /** Returns the voters and then those that are only outgoing. An index in this list is a rank. */
    List<Integer> listMemberNodeIds() {
        return Stream.concat(voterNodeIds.stream(), outgoingVoterNodeIds.stream())
                .distinct()
                .toList();
    }

    byte[] encodeBytes() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeLong(index);
        writer.writeLong(version);
        writer.writeLong(previousVersion);
        for (List<Integer> nodeIds : List.of(voterNodeIds, outgoingVoterNodeIds)) {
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
        return new Configuration(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                readNodeIds(reader),
                readNodeIds(reader),
                format == FORMAT_VERSION ? Registry.readFrom(reader) : Registry.EMPTY);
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
