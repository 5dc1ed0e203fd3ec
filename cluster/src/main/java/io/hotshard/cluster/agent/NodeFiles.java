package io.hotshard.cluster.agent;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codecs;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.BlockChecksum;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The agent's files: a cache of the cluster state, the positions that the node has witnessed, and an empty marker file
 * for each replica that the node has or had. A marker's name holds the state version that caused it, so an older state, as after the loss of the cache, neither
 * deletes a replica nor revives a deleted one. Methods block.
 */
public final class NodeFiles {
    /** What a node has of a shard. A tombstone stands for nothing. */
    enum MarkerKind {
        REPLICA,
        ARBITER,
        TOMBSTONE
    }

    /**
     * What the node has of shardId as of version.
     *
     * @param isCreatedInV3 whether the replica started without data while cluster version 3 was active
     */
    record Marker(int shardId, long version, MarkerKind kind, boolean isCreatedInV3) {
        Marker(int shardId, long version, MarkerKind kind) {
            this(shardId, version, kind, false);
        }

        boolean isTombstone() {
            return kind == MarkerKind.TOMBSTONE;
        }

        String getFileName() {
            return kind.name().toLowerCase(Locale.ROOT) + "-" + shardId + "-" + version + (isCreatedInV3 ? "-v3" : "");
        }
    }

    /** A committed position that the node has recorded as a witness. */
    record ShardPosition(int shardId, HistoryPosition position) {}

    record ScheduledCallBound(int shardId, long lastScheduledCallId) {}

    /** @param scheduledCallBounds empty in a file of b781a51f, whose positions bound those IDs too */
    record ShardPositions(List<ShardPosition> positions, List<ScheduledCallBound> scheduledCallBounds) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(NodeFiles.class);
    private static final String STATE_FILE_NAME = "cluster-state";
    private static final String POSITIONS_FILE_NAME = "shard-positions";
    private static final int POSITIONS_FORMAT_VERSION = 1;
    private static final String TEMPORARY_SUFFIX = ".tmp";
    private static final Pattern MARKER_NAME =
            Pattern.compile("(tombstone|replica|arbiter)-([0-9]{1,9})-([0-9]{1,18})(-v3)?");

    private final FileSystem files;
    private final NodeHost host;

    NodeFiles(FileSystem files, NodeHost host) {
        this.files = files;
        this.host = host;
    }

    /** Returns the cached state, or null if the cache is absent or damaged. */
    public static @Nullable ClusterState readState(FileSystem files, ClusterState initialState) throws IOException {
        return readFile(files, STATE_FILE_NAME, delta -> initialState.applyDelta(StateDelta.decodeBytes(delta)));
    }

    @Nullable
    ClusterState readState(ClusterState initialState) throws IOException {
        return readState(files, initialState);
    }

    void writeState(ClusterState state) throws IOException {
        replaceFile(
                STATE_FILE_NAME, state.createDelta(ClusterState.INITIAL_VERSION).encodeBytes(host.getClusterVersion()));
    }

    /** Returns none if the file is absent or damaged. */
    ShardPositions readPositions() throws IOException {
        ShardPositions stored = readFile(files, POSITIONS_FILE_NAME, content -> {
            ByteReader reader = new ByteReader(content);
            UnsupportedFormatException.checkVersion(
                    POSITIONS_FILE_NAME, reader.readByte(), POSITIONS_FORMAT_VERSION, POSITIONS_FORMAT_VERSION);
            return Codecs.getCodec(ShardPositions.class).decode(reader);
        });
        return stored == null ? new ShardPositions(List.of(), List.of()) : stored;
    }

    void writePositions(ShardPositions positions) throws IOException {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(POSITIONS_FORMAT_VERSION);
        Codecs.getCodec(ShardPositions.class).encode(positions, writer);
        replaceFile(POSITIONS_FILE_NAME, writer.toByteArray());
    }

    /** Returns null if the file is absent or damaged. */
    private static <T> @Nullable T readFile(FileSystem files, String name, Function<byte[], T> decoder)
            throws IOException {
        if (!files.listFiles().contains(name)) {
            return null;
        }
        try (FileSystem.OpenFile file = files.openFile(name)) {
            ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
            file.read(0, buffer);
            ByteReader reader = new ByteReader(buffer.array());
            int checksum = reader.readInt();
            byte[] content = reader.readSizedBytes();
            if (checksum != BlockChecksum.compute(0, content, 0, content.length)) {
                throw new MalformedDataException("the checksum does not match");
            }
            return decoder.apply(content);
        } catch (UnsupportedFormatException e) {
            throw e;
        } catch (MalformedDataException e) {
            LOGGER.warn("Ignoring the damaged file {} in {}: {}", name, files, e.getMessage());
            return null;
        }
    }

    private void replaceFile(String name, byte[] content) throws IOException {
        ByteWriter writer = new ByteWriter();
        writer.writeInt(BlockChecksum.compute(0, content, 0, content.length));
        writer.writeSizedBytes(content);
        try (FileSystem.OpenFile file = files.createFile(name + TEMPORARY_SUFFIX)) {
            file.write(0, ByteBuffer.wrap(writer.toByteArray()));
            file.sync();
        }
        files.renameFile(name + TEMPORARY_SUFFIX, name);
        files.syncDirectory();
    }

    /** Returns the latest marker of each shard. */
    SortedMap<Integer, Marker> readMarkers() throws IOException {
        SortedMap<Integer, Marker> markers = new TreeMap<>();
        for (String name : files.listFiles()) {
            Matcher matcher = MARKER_NAME.matcher(name);
            if (matcher.matches()) {
                Marker marker = new Marker(
                        Integer.parseInt(matcher.group(2)),
                        Long.parseLong(matcher.group(3)),
                        MarkerKind.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
                        matcher.group(4) != null);
                markers.merge(
                        marker.shardId(),
                        marker,
                        (first, second) -> first.version() > second.version() ? first : second);
            }
        }
        return markers;
    }

    /** Renames previous if it exists, because a full disk can refuse a new file. */
    void replaceMarker(@Nullable Marker previous, Marker marker) throws IOException {
        if (previous != null && files.listFiles().contains(previous.getFileName())) {
            files.renameFile(previous.getFileName(), marker.getFileName());
        } else {
            files.createFile(marker.getFileName()).close();
        }
        files.syncDirectory();
    }

    /** Stores each of markers whose shard has none. */
    void restoreMarkers(List<Marker> markers) throws IOException {
        SortedMap<Integer, Marker> storedMarkers = readMarkers();
        for (Marker marker : markers) {
            if (!storedMarkers.containsKey(marker.shardId())) {
                replaceMarker(null, marker);
            }
        }
    }

    void deleteReplicaFiles(int shardId) throws IOException {
        ShardReplica.deleteFiles(host.getReplicaFiles(shardId));
    }
}
