package io.hotshard.server.deploy;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.server.config.ConfigFiles;
import io.hotshard.server.config.PrivateFiles;
import io.hotshard.server.deploy.VersionHistory.Version;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A node's durable copies of blob parts, the deployment and the version history. Other nodes can replace any of them. */
final class ApplicationFiles {
    static final Duration UPLOAD_RETENTION = Duration.ofHours(1);

    private static final int DIGEST_LENGTH = 64;
    private static final byte[] DOCUMENT_PREFIX = {'{', '"'};
    private static final Pattern DEPLOYMENT_PREFIX = Pattern.compile("\\{\"formatVersion\":[12],\"revision\":");

    private final Path directory;
    private final LongSupplier monotonicClockNs;
    /** The monotonic times of this process's recent uploads. A step of the wall clock changes the age of their files. */
    private final Map<String, Long> uploadTimesNsByDigest = new HashMap<>();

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

    static ApplicationFiles openDirectory(Path directory) throws IOException {
        PrivateFiles.createDirectories(directory);
        return new ApplicationFiles(directory);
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
        removeExpiredUploadTimes();
        uploadTimesNsByDigest.put(digest, monotonicClockNs.getAsLong());
    }

    /** Deletes a part, unless a deploy in progress can have uploaded it. */
    synchronized void deleteUnusedPart(String digest) throws IOException {
        Path file = directory.resolve(digest);
        removeExpiredUploadTimes();
        if (isDigest(digest)
                && containsPart(digest)
                && !uploadTimesNsByDigest.containsKey(digest)
                && isUploadExpired(file, Instant.now())) {
            Files.delete(file);
        }
    }

    private void removeExpiredUploadTimes() {
        long nowNs = monotonicClockNs.getAsLong();
        uploadTimesNsByDigest.values().removeIf(uploadTimeNs -> nowNs - uploadTimeNs >= UPLOAD_RETENTION.toNanos());
    }

    /**
     * Returns the digests of the jar parts that were stored over UPLOAD_RETENTION before the stored deployment. A later
     * part can belong to a deployment that this node has yet to receive, however long ago it was uploaded.
     */
    List<String> listJarPartsPrecedingDeployment() throws IOException {
        if (!Files.exists(getDeploymentFile())) {
            return List.of();
        }
        Instant deploymentTime = Files.getLastModifiedTime(getDeploymentFile()).toInstant();
        List<String> digests = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                String name = path.getFileName().toString();
                if (isDigest(name) && isUploadExpired(path, deploymentTime) && !isDocument(path)) {
                    digests.add(name);
                }
            }
        }
        return digests;
    }

    private static boolean isUploadExpired(Path file, Instant time) throws IOException {
        return Files.getLastModifiedTime(file).toInstant().isBefore(time.minus(UPLOAD_RETENTION));
    }

    private static boolean isDocument(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return Arrays.equals(input.readNBytes(DOCUMENT_PREFIX.length), DOCUMENT_PREFIX);
        }
    }

    /** Returns the initial deployment if the file is absent or damaged. */
    Deployment readDeployment() throws IOException {
        byte[] digest = readIfPresent(getDeploymentFile());
        String text = digest == null ? "" : new String(digest, StandardCharsets.US_ASCII);
        byte[] json = isDigest(text) ? findPart(text) : null;
        return json == null ? Deployment.INITIAL : Deployment.decodeJson(json);
    }

    /** Stores deployment as a part, so that its digest protects it. */
    void writeDeployment(Deployment deployment) throws IOException {
        byte[] json = deployment.encodeJson();
        writePart(json);
        writeIfChanged(getDeploymentFile(), Blob.computeDigest(json).getBytes(StandardCharsets.US_ASCII));
    }

    /** Returns every deployment that this node has stored. It reads all parts below the full size. */
    List<Deployment> listDeployments() throws IOException {
        List<Deployment> deployments = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                String name = path.getFileName().toString();
                byte[] part = isDigest(name) && Files.size(path) < Blob.PART_BYTES ? findPart(name) : null;
                if (part != null
                        && DEPLOYMENT_PREFIX
                                .matcher(new String(part, StandardCharsets.ISO_8859_1))
                                .lookingAt()) {
                    deployments.add(Deployment.decodeJson(part));
                }
            }
        }
        return deployments;
    }

    /** Returns null if the file is absent or damaged. */
    @Nullable
    VersionHistory readHistory() throws IOException {
        return readHistoryFile(getHistoryFile());
    }

    /** Returns the versions that have run again, and that the deployment has yet to list as open. */
    List<Version> readAnnouncedVersions() throws IOException {
        return Objects.requireNonNullElse(readHistoryFile(getAnnouncedVersionsFile()), VersionHistory.EMPTY)
                .listVersions();
    }

    /** Needs no disk space if versions is empty. */
    void writeAnnouncedVersions(Set<Version> versions) throws IOException {
        if (versions.isEmpty()) {
            Files.deleteIfExists(getAnnouncedVersionsFile());
        } else {
            writeHistoryFile(getAnnouncedVersionsFile(), VersionHistory.EMPTY.recordUse(versions, 0, 0));
        }
    }

    private static @Nullable VersionHistory readHistoryFile(Path file) throws IOException {
        byte[] content = readIfPresent(file);
        if (content == null || content.length < DIGEST_LENGTH) {
            return null;
        }
        byte[] json = Arrays.copyOfRange(content, DIGEST_LENGTH, content.length);
        String digest = new String(content, 0, DIGEST_LENGTH, StandardCharsets.US_ASCII);
        return Blob.computeDigest(json).equals(digest) ? VersionHistory.decodeJson(json) : null;
    }

    /** Stores the digest of history's JSON, followed by that JSON. */
    private static void writeHistoryFile(Path file, VersionHistory history) throws IOException {
        byte[] json = history.encodeJson();
        ConfigFiles.writeText(file, Blob.computeDigest(json) + new String(json, StandardCharsets.UTF_8));
    }

    void writeHistory(VersionHistory history) throws IOException {
        writeHistoryFile(getHistoryFile(), history);
        Files.deleteIfExists(getFirstStartFile());
    }

    /** Makes later starts continue the first one, until a history is stored. */
    void markUnfinishedFirstStart() throws IOException {
        writeIfChanged(getFirstStartFile(), new byte[0]);
    }

    boolean hasUnfinishedFirstStart() {
        return Files.exists(getFirstStartFile()) && !hasHistory();
    }

    private Path getFirstStartFile() {
        return directory.resolve("first-start.unfinished");
    }

    boolean hasHistory() {
        return Files.exists(getHistoryFile());
    }

    private Path getHistoryFile() {
        return directory.resolve("versions");
    }

    private Path getAnnouncedVersionsFile() {
        return directory.resolve("announced-versions");
    }

    private Path getDeploymentFile() {
        return directory.resolve("deployment");
    }

    private static void writeIfChanged(Path file, byte[] content) throws IOException {
        if (!Arrays.equals(readIfPresent(file), content)) {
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
