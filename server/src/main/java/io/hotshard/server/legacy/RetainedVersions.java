package io.hotshard.server.legacy;

import io.hotshard.cluster.deployment.Blob;
import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.server.legacy.VersionHistory.Version;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The document in which layout 3 listed the request IDs that each version can have executed. */
record RetainedVersions(List<Entry> entries, long lastExpiredIdMs) {
    private static final long EXPIRED = -1;

    static final RetainedVersions EMPTY = new RetainedVersions(List.of(), EXPIRED);

    /** See {@link LegacyVersion}. An expired version keeps its entry, since the nodes' histories still name it. */
    record Entry(
            Version version,
            long lastIdMs,
            boolean closed,
            @Nullable Long lastExecutedIdMs) {}

    /**
     * Converts the entries of layout 2, which dated them only by the nodes' clocks. Each bound allows for an error of a
     * whole retention period. A configured version gets none unless that layout had expired it.
     */
    static RetainedVersions convertHistory(List<VersionHistory.Entry> history) {
        long lastUseMs = history.stream()
                .mapToLong(VersionHistory.Entry::lastUseMs)
                .max()
                .orElse(0);
        return new RetainedVersions(
                history.stream()
                        .map(entry -> {
                            Version version = entry.version();
                            boolean hasBound = version.schema() == null
                                    || (version.jar() != null && entry.retainedUntilMs() < lastUseMs);
                            return new Entry(version, hasBound ? entry.retainedUntilMs() : Long.MAX_VALUE, false, null);
                        })
                        .toList(),
                EXPIRED);
    }

    /**
     * Returns one element for each unexpired jar. It has no bound if the jar is among runningVersions, or is among
     * knownVersions and has no entry.
     */
    List<LegacyVersion> listLegacyVersions(Collection<Version> knownVersions, Collection<Version> runningVersions) {
        Set<Version> listedVersions = entries.stream().map(Entry::version).collect(Collectors.toSet());
        Stream<Entry> openEntries = Stream.concat(
                        runningVersions.stream(),
                        knownVersions.stream().filter(version -> !listedVersions.contains(version)))
                .map(version -> new Entry(version, Long.MAX_VALUE, false, null));
        Map<List<String>, LegacyVersion> versionsByDigests = new LinkedHashMap<>();
        for (Entry entry : Stream.concat(openEntries, entries.stream()).toList()) {
            Blob jar = entry.version().jar();
            List<String> digests = jar == null ? List.of() : jar.partDigests();
            if (entry.lastIdMs() != EXPIRED) {
                versionsByDigests.merge(
                        digests,
                        new LegacyVersion(digests, entry.lastIdMs(), entry.closed()),
                        (first, second) -> new LegacyVersion(
                                digests,
                                Math.max(first.lastIdMs(), second.lastIdMs()),
                                first.closed() && second.closed()));
            }
        }
        return List.copyOf(versionsByDigests.values());
    }
}
