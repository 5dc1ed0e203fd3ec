package io.hotshard.server.deploy;

import io.hotshard.server.deploy.Deployment.Release;
import io.hotshard.server.deploy.VersionHistory.Version;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions whose requests can still be retried, with the request IDs that each can have executed. The
 * {@link Deployment} names the cluster's copy. Only the shards' time closes or expires an entry.
 *
 * @param lastExpiredIdMs the greatest request ID timestamp that an expired version can have executed
 */
record RetainedVersions(List<Entry> entries, long lastExpiredIdMs) {
    private static final long EXPIRED = -1;

    static final RetainedVersions EMPTY = new RetainedVersions(List.of(), EXPIRED);

    /**
     * One version. It keeps its entry after it has expired, since the nodes' histories still name it.
     *
     * @param lastIdMs the greatest request ID timestamp that the version can have executed
     * @param closed whether lastIdMs comes from the shards, after all had stopped running the version
     * @param lastExecutedIdMs the greatest timestamp of any shard's result after the closing; null from when the version can run until then
     */
    record Entry(
            Version version,
            long lastIdMs,
            boolean closed,
            @Nullable Long lastExecutedIdMs) {
        Entry(Version version, long lastIdMs, boolean closed) {
            this(version, lastIdMs, closed, null);
        }

        boolean hasExpired() {
            return lastIdMs == EXPIRED;
        }
    }

    /**
     * Returns what deployment retains, and as open entries the versions that it uses and the versions of
     * history that it does not list.
     */
    static RetainedVersions readVersions(Deployment deployment, VersionHistory history, Blob.PartReader parts)
            throws IOException {
        Blob blob = deployment.retainedVersions();
        RetainedVersions stored = blob == null
                ? convertHistory(history)
                : Deployment.MAPPER.readValue(blob.readContent(parts), RetainedVersions.class);
        RetainedVersions running = stored.addAbsent(history.listVersions(), Long.MAX_VALUE, false)
                .openVersions(Stream.of(deployment.engines(), deployment.frontEnds())
                        .filter(release -> release.jar() != null)
                        .map(Release::toVersion)
                        .toList());
        return deployment.staged().jar() == null
                ? running
                : running.openStagedVersion(deployment.staged().toVersion());
    }

    /**
     * Converts the versions of a release that dated them only by the nodes' clocks, of which the latest counts. Until an
     * entry is closed, its bound allows for an error of a whole retention period. A configured jar is converted only if
     * that release had expired it, since no node may have it any more. Another node can still be running a later one.
     */
    static RetainedVersions convertHistory(VersionHistory history) {
        List<Version> outdatedVersions = history.listOutdatedVersions();
        return new RetainedVersions(
                history.entries().stream()
                        .filter(entry -> !entry.version().wasConfigured() || outdatedVersions.contains(entry.version()))
                        .map(entry -> new Entry(entry.version(), entry.retainedUntilMs(), false))
                        .toList(),
                EXPIRED);
    }

    Blob writeBlob(Blob.PartWriter writer) throws IOException {
        return Blob.writeContent(Deployment.MAPPER.writeValueAsBytes(this), writer);
    }

    /** Returns whether version can execute any request ID. */
    boolean isOpen(Version version) {
        return entries.stream()
                .anyMatch(entry ->
                        entry.version().equals(version) && entry.lastIdMs() == Long.MAX_VALUE && !entry.closed());
    }

    List<Entry> listUnexpiredEntries() {
        return entries.stream().filter(entry -> !entry.hasExpired()).toList();
    }

    /** Lets versions execute any request ID. */
    RetainedVersions openVersions(Collection<Version> versions) {
        Map<Version, Entry> entriesByVersion = indexEntries();
        versions.forEach(version -> entriesByVersion.put(version, new Entry(version, Long.MAX_VALUE, false)));
        return new RetainedVersions(List.copyOf(entriesByVersion.values()), lastExpiredIdMs);
    }

    /** Gives up versions, so that a refusal of an ID that they can have executed has an unknown outcome. */
    RetainedVersions expireVersions(Collection<Version> versions) {
        Map<Version, Entry> entriesByVersion = indexEntries();
        long newLastExpiredIdMs = lastExpiredIdMs;
        for (Entry entry : entries) {
            if (versions.contains(entry.version())) {
                newLastExpiredIdMs = Math.max(newLastExpiredIdMs, entry.lastIdMs());
                entriesByVersion.put(entry.version(), new Entry(entry.version(), EXPIRED, true));
            }
        }
        return new RetainedVersions(List.copyOf(entriesByVersion.values()), newLastExpiredIdMs);
    }

    /** Marks those of versions that have no entry as having no results. */
    RetainedVersions addUnusedVersions(Collection<Version> versions) {
        return addAbsent(versions, EXPIRED, true);
    }

    /**
     * Lowers the bounds of the entries that {@link #convertHistory} made. Those versions have not run since the upgrade,
     * so all their results precede lastExecutedIdMs, and new requests need not load them.
     */
    RetainedVersions limitConvertedEntries(long lastExecutedIdMs) {
        return new RetainedVersions(
                entries.stream()
                        .map(entry -> entry.closed() || entry.lastIdMs() == Long.MAX_VALUE
                                ? entry
                                : new Entry(entry.version(), Math.min(entry.lastIdMs(), lastExecutedIdMs), false))
                        .toList(),
                lastExpiredIdMs);
    }

    /** Closes the entries of all but usedVersions at lastIdMs, and expires those that end below expiryFloorMs. */
    RetainedVersions closeEntries(Set<Version> usedVersions, long lastIdMs, long expiryFloorMs) {
        Map<Version, Entry> entriesByVersion = indexEntries();
        long newLastExpiredIdMs = lastExpiredIdMs;
        for (Entry entry : listUnexpiredEntries()) {
            Version version = entry.version();
            if (usedVersions.contains(version)) {
                continue;
            }
            long boundMs = entry.closed() ? entry.lastIdMs() : Math.min(entry.lastIdMs(), lastIdMs);
            if (boundMs >= expiryFloorMs) {
                entriesByVersion.put(version, entry.closed() ? entry : new Entry(version, boundMs, true));
                continue;
            }
            newLastExpiredIdMs = Math.max(newLastExpiredIdMs, boundMs);
            entriesByVersion.put(version, new Entry(version, EXPIRED, true));
        }
        return new RetainedVersions(List.copyOf(entriesByVersion.values()), newLastExpiredIdMs);
    }

    /** Sets lastExecutedIdMs in the closed entries that have none. */
    RetainedVersions recordLastExecutedId(long lastExecutedIdMs) {
        return new RetainedVersions(
                entries.stream()
                        .map(entry -> entry.closed() && !entry.hasExpired() && entry.lastExecutedIdMs() == null
                                ? new Entry(entry.version(), entry.lastIdMs(), true, lastExecutedIdMs)
                                : entry)
                        .toList(),
                lastExpiredIdMs);
    }

    /**
     * Keeps the lastExecutedIdMs of version's earlier runs. Its next run looks a request up in the running version's home,
     * which stops that version from executing it there.
     */
    private RetainedVersions openStagedVersion(Version version) {
        Map<Version, Entry> entriesByVersion = indexEntries();
        Entry previous = entriesByVersion.get(version);
        Long lastExecutedIdMs =
                previous == null || previous.hasExpired() ? Long.valueOf(EXPIRED) : previous.lastExecutedIdMs();
        entriesByVersion.put(version, new Entry(version, Long.MAX_VALUE, false, lastExecutedIdMs));
        return new RetainedVersions(List.copyOf(entriesByVersion.values()), lastExpiredIdMs);
    }

    private RetainedVersions addAbsent(Collection<Version> versions, long lastIdMs, boolean closed) {
        Map<Version, Entry> entriesByVersion = indexEntries();
        versions.forEach(version -> entriesByVersion.putIfAbsent(version, new Entry(version, lastIdMs, closed)));
        return new RetainedVersions(List.copyOf(entriesByVersion.values()), lastExpiredIdMs);
    }

    private Map<Version, Entry> indexEntries() {
        Map<Version, Entry> entriesByVersion = new LinkedHashMap<>();
        entries.forEach(entry -> entriesByVersion.put(entry.version(), entry));
        return entriesByVersion;
    }
}
