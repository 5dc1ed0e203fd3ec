package io.hotshard.cluster.deployment;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Names an immutable byte string by the SHA-256 digests of its parts, each of which fits one HTTP request. */
public record Blob(List<String> partDigests) {
    public static final int PART_BYTES = 512 * 1024;

    @FunctionalInterface
    public interface PartReader {
        byte[] readPart(String digest) throws IOException;
    }

    @FunctionalInterface
    public interface PartWriter {
        void writePart(byte[] part) throws IOException;
    }

    public static Blob writeContent(byte[] content, PartWriter writer) throws IOException {
        List<String> digests = new ArrayList<>();
        for (int offset = 0; offset < content.length; offset += PART_BYTES) {
            byte[] part = Arrays.copyOfRange(content, offset, Math.min(content.length, offset + PART_BYTES));
            writer.writePart(part);
            digests.add(computeDigest(part));
        }
        return new Blob(digests);
    }

    public byte[] readContent(PartReader reader) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        for (String digest : partDigests) {
            content.writeBytes(reader.readPart(digest));
        }
        return content.toByteArray();
    }

    public static String computeDigest(byte[] part) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(part));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the Java platform requires SHA-256", e);
        }
    }
}
