package io.hotshard.server.deploy;

import io.hotshard.api.schema.Schema;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every version of the application that a node knows to have run in its cluster, whether it was deployed or configured.
 * Histories only grow, so nodes can merge them in any order.
 *
 * @param entries ordered by descending lastUseMs
 * @param configured the version that this node's configuration named when the node last ran it
 */
record VersionHistory(
        int formatVersion, List<Entry> entries, @Nullable Version configured) {
    private static final int FORMAT_VERSION = 1;

    /** A request ID can be 60 s ahead of its shard's time, and the rest allows for this node's clock. */
    private static final long ID_LEAD_MS = 120_000;

    static final VersionHistory EMPTY = new VersionHistory(FORMAT_VERSION, List.of(), null);

    /**
     * Identifies a version by its content.
     *
     * @param jar null for a bundled application
     * @param schema as JSON; null for a deployed jar, whose schema the {@link Deployment} holds
     */
    record Version(@Nullable Blob jar, @Nullable Blob schema) {
        boolean wasConfigured() {
            return schema != null;
        }

        /** Returns 64 bits of the jar's digest. All releases of the bundled application have the same ID. */
        long computeJarId() {
            String digests = jar == null ? "" : String.join("", jar.partDigests());
            return HexFormat.fromHexDigitsToLong(Blob.computeDigest(digests.getBytes(StandardCharsets.UTF_8)), 0, 16);
        }

        List<String> listPartDigests() {
            return Stream.concat(Stream.ofNullable(jar), Stream.ofNullable(schema))
                    .flatMap(blob -> blob.partDigests().stream())
                    .toList();
        }
    }

    /** The times are those of the nodes' clocks. {@link RetainedVersions} decides which versions are retained. */
    record Entry(Version version, long lastUseMs, long retainedUntilMs) {}

    static VersionHistory decodeJson(byte[] json) throws IOException {
        return Deployment.decodeDocument(json, VersionHistory.class, FORMAT_VERSION);
    }

    byte[] encodeJson() throws IOException {
        return Deployment.MAPPER.writeValueAsBytes(this);
    }

    boolean containsVersion(Version version) {
        return entries.stream().anyMatch(entry -> entry.version().equals(version));
    }

    List<Version> listVersions() {
        return entries.stream().map(Entry::version).toList();
    }

    /** Returns the jars whose retention had ended, by the nodes' clocks, when any version was last used. */
    List<Version> listOutdatedVersions() {
        return entries.stream()
                .filter(entry -> entry.version().jar() != null
                        && entry.retainedUntilMs() < entries.getFirst().lastUseMs())
                .map(Entry::version)
                .toList();
    }

    Version requireConfigured() throws IOException {
        if (configured == null) {
            throw new IOException("no node has reported its configured application");
        }
        return configured;
    }

    VersionHistory mergeEntries(List<Entry> otherEntries) {
        Map<Version, Entry> latestEntries = new LinkedHashMap<>();
        Stream.concat(otherEntries.stream(), entries.stream())
                .sorted(Comparator.comparingLong(Entry::lastUseMs).reversed())
                .forEachOrdered(entry -> latestEntries.putIfAbsent(entry.version(), entry));
        return new VersionHistory(formatVersion, List.copyOf(latestEntries.values()), configured);
    }

    VersionHistory recordUse(Collection<Version> versions, long nowMs, long retentionMs) {
        return mergeEntries(versions.stream()
                .map(version -> new Entry(version, nowMs, nowMs + ID_LEAD_MS + retentionMs))
                .toList());
    }

    VersionHistory withConfigured(Version version) {
        return new VersionHistory(formatVersion, entries, version);
    }

    /** Returns the distinct schemas of the versions that were not deployed, those of firstVersions first. */
    List<Schema> readSchemas(List<Version> firstVersions, Blob.PartReader reader) throws IOException {
        Set<Schema> schemas = new LinkedHashSet<>();
        for (Version version :
                Stream.concat(firstVersions.stream(), listVersions().stream()).toList()) {
            Blob schema = version.schema();
            if (schema != null) {
                schemas.add(Deployment.MAPPER.readValue(schema.readContent(reader), Schema.class));
            }
        }
        return List.copyOf(schemas);
    }
}
