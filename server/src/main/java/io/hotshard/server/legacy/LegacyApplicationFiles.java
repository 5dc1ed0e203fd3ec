package io.hotshard.server.legacy;

import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.server.legacy.LegacyNodeReport.Evidence;
import io.hotshard.server.legacy.VersionHistory.Version;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads what layouts 1 to 3 have left in a node's application directory.
 *
 * @param digestedFiles reads a file, by its name, that starts with the digest of its content
 * @param parts reads a part by its digest
 */
public record LegacyApplicationFiles(Path directory, Lookup digestedFiles, Lookup parts) {
    private static final String FIRST_DEPLOYMENT_PREFIX = "{\"formatVersion\":1,\"revision\":";

    @FunctionalInterface
    public interface Lookup {
        /** Returns null if the content is absent or damaged. */
        byte @Nullable [] findContent(String name) throws IOException;
    }

    /**
     * isUpgraded is false if this layout has created the directory. schemaWriter gets the schema of configured, which the
     * node must then offer to its peers.
     */
    public LegacyNodeReport readReport(
            ApplicationDescriptor configured, boolean isUpgraded, Blob.PartWriter schemaWriter) throws IOException {
        Version present = new Version(configured.jar(), Documents.writeBlob(configured.schema(), schemaWriter));
        VersionHistory history = readHistory("versions");
        if (history == null) {
            boolean hasRun = isUpgraded && !Files.exists(directory.resolve("first-start.unfinished"));
            return new LegacyNodeReport(
                    hasRun ? Evidence.DATA : Evidence.NONE, present, listDeployedEntries(), List.of());
        }
        List<VersionHistory.Entry> entries = new ArrayList<>();
        for (VersionHistory.Entry entry : history.entries()) {
            if (hasSchema(entry.version())) {
                entries.add(entry);
            }
        }
        VersionHistory announced = readHistory("announced-versions");
        List<Version> reopenedVersions = announced == null
                ? List.of()
                : announced.entries().stream()
                        .map(VersionHistory.Entry::version)
                        .filter(version -> entries.stream()
                                .anyMatch(entry -> entry.version().equals(version)))
                        .toList();
        Version last = history.configured();
        return last != null && hasSchema(last)
                ? new LegacyNodeReport(Evidence.HISTORY, last, entries, reopenedVersions)
                : new LegacyNodeReport(Evidence.NONE, present, entries, reopenedVersions);
    }

    /** A node could learn of a version whose only copy was then lost. A node that has run a version has its schema. */
    private boolean hasSchema(Version version) throws IOException {
        for (String digest :
                version.schema() == null ? List.<String>of() : version.schema().partDigests()) {
            if (parts.findContent(digest) == null) {
                return false;
            }
        }
        return true;
    }

    private @Nullable VersionHistory readHistory(String fileName) throws IOException {
        byte[] json = digestedFiles.findContent(fileName);
        return json == null
                ? null
                : Documents.decodeJson(
                        json, VersionHistory.class, VersionHistory.FORMAT_VERSION, VersionHistory.FORMAT_VERSION);
    }

    /** Layout 1 kept no history, but each deployment as a part. */
    private List<VersionHistory.Entry> listDeployedEntries() throws IOException {
        Set<VersionHistory.Entry> entries = new LinkedHashSet<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "[0-9a-f]".repeat(64))) {
            for (Path path : paths) {
                byte[] part = Files.size(path) < Blob.PART_BYTES
                        ? parts.findContent(path.getFileName().toString())
                        : null;
                if (part != null && new String(part, StandardCharsets.ISO_8859_1).startsWith(FIRST_DEPLOYMENT_PREFIX)) {
                    Blob jar = Documents.decodeJson(part, LegacyDeployment.class)
                            .engines()
                            .jar();
                    if (jar != null) {
                        entries.add(new VersionHistory.Entry(new Version(jar, null), 0, Long.MAX_VALUE));
                    }
                }
            }
        }
        return List.copyOf(entries);
    }
}
