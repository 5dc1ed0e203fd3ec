package io.hotshard.server.deploy;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.DeploymentAgent.DurableState;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.server.config.ConfigFiles;
import io.hotshard.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A node's durable copies of blob parts and of the deployment. Other nodes can replace any of them. */
final class ApplicationFiles {
    static final Duration UPLOAD_RETENTION = Duration.ofHours(1);

    private static final int DIGEST_LENGTH = 64;
    private static final int STATE_FORMAT_VERSION = 1;

    /** The state file holds the digest of this record's JSON, followed by that JSON. */
    private record StateFile(int formatVersion, DurableState state) {}

    private final Path directory;
    private final LongSupplier monotonicClockNs;
    /** When this process last received or needed a part. A step of the wall clock changes the age of its file. */
    private final Map<String, Long> useTimesNsByDigest = new HashMap<>();

    ApplicationFiles(Path directory) {
        this(directory, System::nanoTime);
    }

    ApplicationFiles(Path directory, LongSupplier monotonicClockNs) {
        this.directory = directory;
        this.monotonicClockNs = monotonicClockNs;
    }

    Path directory() {
        return directory;
    }

    /** A new directory gets a state file, which tells it from the empty directory of the first release. */
    static ApplicationFiles openDirectory(Path directory) throws IOException {
        ApplicationFiles files = new ApplicationFiles(directory);
        if (!Files.exists(directory)) {
            PrivateFiles.createDirectories(directory);
            files.writeState(DurableState.EMPTY);
        }
        return files;
    }

    /** Returns null if the part is absent or damaged. */
    byte @Nullable [] findPart(String digest) throws IOException {
        if (!isDigest(digest)) {
            throw new InvalidArgumentException("a part's digest consists of 64 hexadecimal digits");
        }
        byte[] part = readIfPresent(directory.resolve(digest));
        return part != null && Blob.computeDigest(part).equals(digest) ? part : null;
    }

    /** Does not detect a damaged part. */
    boolean containsPart(String digest) {
        return Files.exists(directory.resolve(digest));
    }

    void writePart(byte[] part) throws IOException {
        writeIfChanged(directory.resolve(Blob.computeDigest(part)), part);
    }

    /** Stores part for a deployment that has yet to name it, and so defers its deletion. */
    synchronized void storeUpload(byte[] part) throws IOException {
        writePart(part);
        String digest = Blob.computeDigest(part);
        Files.setLastModifiedTime(directory.resolve(digest), FileTime.from(Instant.now()));
        useTimesNsByDigest.put(digest, monotonicClockNs.getAsLong());
    }

    /**
     * Deletes the parts that were neither uploaded nor in usedDigests for UPLOAD_RETENTION. A part that is newer than the
     * state file stays, since it can belong to a deployment that this node has yet to receive.
     */
    synchronized void deleteUnusedParts(Set<String> usedDigests) throws IOException {
        long nowNs = monotonicClockNs.getAsLong();
        useTimesNsByDigest.values().removeIf(useTimeNs -> nowNs - useTimeNs >= UPLOAD_RETENTION.toNanos());
        usedDigests.forEach(digest -> useTimesNsByDigest.put(digest, nowNs));
        Instant cutoffTime = Collections.min(List.of(
                Files.getLastModifiedTime(getStateFile()).toInstant(),
                Instant.now().minus(UPLOAD_RETENTION)));
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                String name = path.getFileName().toString();
                if (isDigest(name)
                        && !useTimesNsByDigest.containsKey(name)
                        && Files.getLastModifiedTime(path).toInstant().isBefore(cutoffTime)) {
                    Files.delete(path);
                }
            }
        }
    }

    /** Returns false for the directory of an earlier release. */
    boolean hasStateFile() {
        return Files.exists(getStateFile());
    }

    /** Returns the empty state if the file is absent or damaged. */
    DurableState readState() throws IOException {
        byte[] json = readDigestedFile(getStateFile().getFileName().toString());
        return json == null
                ? DurableState.EMPTY
                : Documents.decodeJson(json, StateFile.class, STATE_FORMAT_VERSION, STATE_FORMAT_VERSION)
                        .state();
    }

    void writeState(DurableState state) throws IOException {
        byte[] json = Documents.encodeJson(new StateFile(STATE_FORMAT_VERSION, state));
        String content = Blob.computeDigest(json) + new String(json, StandardCharsets.UTF_8);
        writeIfChanged(getStateFile(), content.getBytes(StandardCharsets.UTF_8));
    }

    boolean hasUnconfirmedMarker() {
        return Files.exists(getUnconfirmedMarker());
    }

    /** The marker is a file of its own, because release 0.4.0 refuses a state file with another field. */
    void writeUnconfirmedMarker(boolean isPresent) throws IOException {
        if (isPresent) {
            writeIfChanged(getUnconfirmedMarker(), new byte[0]);
        } else {
            Files.deleteIfExists(getUnconfirmedMarker());
        }
    }

    /** Returns what follows the file's leading digest, or null if the file is absent or damaged. */
    byte @Nullable [] readDigestedFile(String fileName) throws IOException {
        byte[] content = readIfPresent(directory.resolve(fileName));
        if (content == null || content.length < DIGEST_LENGTH) {
            return null;
        }
        byte[] json = Arrays.copyOfRange(content, DIGEST_LENGTH, content.length);
        String digest = new String(content, 0, DIGEST_LENGTH, StandardCharsets.US_ASCII);
        return Blob.computeDigest(json).equals(digest) ? json : null;
    }

    private Path getStateFile() {
        return directory.resolve("state");
    }

    private Path getUnconfirmedMarker() {
        return directory.resolve("unconfirmed-deploy");
    }

    private static void writeIfChanged(Path file, byte[] content) throws IOException {
        if (Arrays.equals(readIfPresent(file), content)) {
            // An earlier attempt can have failed between its rename and this sync.
            ConfigFiles.syncPath(file.resolveSibling("."));
        } else {
            ConfigFiles.writeBytes(file, content);
        }
    }

    private static boolean isDigest(String text) {
        return text.matches("[0-9a-f]{64}");
    }

    private static byte @Nullable [] readIfPresent(Path file) throws IOException {
        return Files.exists(file) ? Files.readAllBytes(file) : null;
    }
}
