package io.hotshard.cluster.archive;

import io.hotshard.api.Empty;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codecs;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.cluster.backup.Envelope;
import io.hotshard.protocol.ClusterVersions;
import java.io.IOException;
import java.util.Arrays;

/**
 * Encodes and verifies the objects of one cluster's archive. An object is one or more blocks.
 *
 * <pre>
 * block = length:4 salt:4 envelope           the salt depends on the cluster and the object's name
 * </pre>
 */
record ArchiveObjects(ObjectStore store, String clusterId) {
    static final int BLOCK_HEADER_BYTES = 2 * Integer.BYTES;

    /** The value of a block that holds bytes. */
    record Content(byte[] bytes) {}

    <R extends Record> byte[] encodeBlock(String name, Class<R> type, R value) {
        return encodeBlock(name, type, value, ClusterVersions.V1);
    }

    /** clusterVersion is the lowest that can read the request results in value. */
    <R extends Record> byte[] encodeBlock(String name, Class<R> type, R value, int clusterVersion) {
        byte[] envelope = Envelope.encodeValue(Codecs.getCodec(type), value, clusterVersion);
        ByteWriter block = new ByteWriter(BLOCK_HEADER_BYTES + envelope.length);
        block.writeInt(envelope.length);
        block.writeInt(computeSalt(name));
        block.writeBytes(envelope);
        return block.toByteArray();
    }

    /** Decodes the block with which bytes start. */
    <R extends Record> R decodeBlock(String name, Class<R> type, byte[] bytes) throws IOException {
        int blockBytes = readBlockBytes(name, bytes);
        if (blockBytes > bytes.length) {
            throw createDamageError(name, "it ends within a block of sizeBytes=" + blockBytes);
        }
        if (new ByteReader(bytes, Integer.BYTES, Integer.BYTES).readInt() != computeSalt(name)) {
            throw createDamageError(name, "it has the salt of another name or cluster");
        }
        try {
            return Envelope.decodeValue(
                    Codecs.getCodec(type), Arrays.copyOfRange(bytes, BLOCK_HEADER_BYTES, blockBytes), "object=" + name);
        } catch (UnsupportedFormatException e) {
            throw e;
        } catch (MalformedDataException e) {
            throw createDamageError(name, String.valueOf(e.getMessage()));
        }
    }

    /** Verifies the block with which bytes start, whatever its type. */
    void verifyBlock(String name, byte[] bytes) throws IOException {
        decodeBlock(name, Empty.class, bytes);
    }

    /** Returns the size of the block with which bytes start. */
    int readBlockBytes(String name, byte[] bytes) throws IOException {
        int length = bytes.length < BLOCK_HEADER_BYTES ? -1 : new ByteReader(bytes).readInt();
        if (length < 0 || length > Integer.MAX_VALUE - BLOCK_HEADER_BYTES) {
            throw createDamageError(name, "a block has no valid length");
        }
        return BLOCK_HEADER_BYTES + length;
    }

    byte[] readBytes(String name, int offset, int maxLength) throws IOException {
        byte[] bytes = store.readObject(name, offset, maxLength);
        if (bytes == null) {
            throw new DamagedObjectException(
                    name, "is missing from the archive " + store.getLocation().uri());
        }
        return bytes;
    }

    byte[] readContent(String name) throws IOException {
        return decodeBlock(name, Content.class, readBytes(name, 0, Integer.MAX_VALUE))
                .bytes();
    }

    /** name must be unique, or determine bytes. */
    void writeContent(String name, byte[] bytes, int clusterVersion) throws IOException {
        if (!createObject(name, encodeBlock(name, Content.class, new Content(bytes), clusterVersion))) {
            throw createDamageError(name, "it exists with unexpected content");
        }
    }

    /** name must determine bytes, so an object with other content is damaged. An unreadable one can be intact, and never disappears. */
    void replaceContent(String name, byte[] bytes) throws IOException {
        try {
            writeContent(name, bytes, ClusterVersions.V1);
        } catch (DamagedObjectException _) {
            store.replaceObject(name, encodeBlock(name, Content.class, new Content(bytes)));
        }
    }

    /** Returns false if the object exists with other content. An earlier attempt can have created it unnoticed. */
    boolean createObject(String name, byte[] content) throws IOException {
        return store.createObject(name, content) || Arrays.equals(content, readBytes(name, 0, Integer.MAX_VALUE));
    }

    DamagedObjectException createDamageError(String name, String reason) {
        return new DamagedObjectException(
                name, "of the archive " + store.getLocation().uri() + " is damaged: " + reason);
    }

    private int computeSalt(String name) {
        return (clusterId + name).hashCode();
    }
}
