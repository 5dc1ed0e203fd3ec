package io.hotshard.server.deploy;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.deploy.Deployment.Release;
import io.hotshard.server.deploy.VersionHistory.Version;
import io.hotshard.server.http.FrontEndCatalogs;
import io.hotshard.server.http.FrontEndCatalogs.OtherVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains one node's {@link VersionHistory}. It admits the configured application only if that is compatible with
 * the history, and keeps the versions loaded whose results can still be retried. Thread-safe.
 */
final class VersionRegistry {
    private static final Logger LOGGER = LoggerFactory.getLogger(VersionRegistry.class);

    /** running holds the versions of the engines and of the front end. */
    private record Usage(Map<Version, Catalog> running, Catalog frontEnd, Catalog staged) {}

    private final ApplicationCode configured;
    private final Version configuredVersion;
    private final ApplicationFiles files;
    private final ApplicationPeers peers;
    private final long retentionMs;

    private final Map<Version, Catalog> retainedCatalogs = new HashMap<>();
    private volatile VersionHistory history;
    private volatile @Nullable Usage usage;
    private volatile @Nullable FrontEndCatalogs catalogs;
    private volatile boolean announcementDue;

    /** Whether the configured application may start the history, if no peer has one. */
    private volatile boolean mayStartHistory;

    /** ownsData is false for a node that must get the cluster's data, and so its history, from other nodes. */
    VersionRegistry(
            ApplicationCode configured,
            ApplicationFiles files,
            ApplicationPeers peers,
            long retentionMs,
            boolean ownsData)
            throws IOException {
        this.configured = configured;
        this.configuredVersion = writeVersion(configured, _ -> {});
        this.files = files;
        this.peers = peers;
        this.retentionMs = retentionMs;
        VersionHistory stored = files.readHistory();
        this.history = Objects.requireNonNullElse(stored, VersionHistory.EMPTY);
        this.mayStartHistory = stored == null && ownsData;
        if (stored == null && !ownsData) {
            // Without the file, the next start would take the directory for one of a release that kept no history.
            files.writeHistory(VersionHistory.EMPTY);
        }
    }

    /** Throws UNAVAILABLE until {@link #activateDeployment}. */
    FrontEndCatalogs getCatalogs() {
        return requireActivated(catalogs);
    }

    /** Returns the history, with the running versions used now. It has no entries until {@link #activateDeployment}. */
    VersionHistory getHistory() {
        Usage current = usage;
        return current == null
                ? VersionHistory.EMPTY.withConfigured(configuredVersion)
                : recordUse(history, current.running().keySet());
    }

    boolean lacksHistory() {
        return !mayStartHistory && history.entries().isEmpty();
    }

    /** Returns how many of the other nodes have no history and this node's configured application; 0 if any has one. */
    long countEqualPeersWithoutHistory(List<VersionHistory> peerHistories) {
        return peerHistories.stream().allMatch(peer -> peer.entries().isEmpty())
                ? peerHistories.stream()
                        .filter(peer -> configuredVersion.equals(peer.configured()))
                        .count()
                : 0;
    }

    void permitHistoryStart() {
        mayStartHistory = true;
    }

    /** Merges peerHistory, and adds the configured application if deployment uses it. A refusal stores no history. */
    synchronized void admitConfiguredApplication(Deployment deployment, VersionHistory peerHistory)
            throws IOException, IncompatibleApplicationException {
        VersionHistory merged = history.mergeEntries(peerHistory.entries());
        if (merged.entries().isEmpty()) {
            merged = startHistory(deployment);
        }
        if (deployment.usesConfiguredApplication()) {
            Version previous = history.configured();
            boolean isReplaced = previous != null && !previous.equals(configuredVersion);
            boolean isNewToPeers = !peerHistory.entries().isEmpty() && !peerHistory.containsVersion(configuredVersion);
            if (previous == null || isReplaced || isNewToPeers) {
                checkConfiguredApplication(deployment, merged);
            }
            merged = recordUse(
                            merged, List.of(configuredVersion, Objects.requireNonNullElse(previous, configuredVersion)))
                    .withConfigured(configuredVersion);
            announcementDue |= !peerHistory.entries().isEmpty() && (isReplaced || isNewToPeers);
        }
        if (merged.containsVersion(configuredVersion)) {
            // Also after a deploy: backups and retries need the jar, and every other copy can go with its disk.
            writeVersion(configured, files::writePart);
        }
        history = merged;
    }

    /** Records durably that deployment's versions run, before they do. loader returns the catalog of a release. */
    synchronized void activateDeployment(Deployment deployment, Function<Release, Catalog> loader) throws IOException {
        Map<Version, Catalog> running = new HashMap<>();
        for (Release release : List.of(deployment.engines(), deployment.frontEnds())) {
            running.put(
                    release.jar() == null ? configuredVersion : new Version(release.jar(), null),
                    loader.apply(release));
        }
        Usage next = new Usage(running, loader.apply(deployment.frontEnds()), loader.apply(deployment.staged()));
        publishHistory(usage == null ? history : getHistory(), next);
    }

    synchronized void mergeHistory(VersionHistory announced) throws IOException {
        publishHistory(history.mergeEntries(announced.entries()), requireActivated(usage));
    }

    /** Tells running nodes of a replaced application. They fetch it, so this node must be serving HTTP. */
    void announceReplacement() throws IOException {
        if (announcementDue) {
            peers.announceVersions(getHistory());
            announcementDue = false;
        }
    }

    /** Returns a part, and stores it if it had to be fetched. */
    byte[] readPart(String digest) throws IOException {
        byte[] part = files.findPart(digest);
        if (part == null) {
            part = peers.fetchPart(digest);
            files.writePart(part);
        }
        return part;
    }

    /** Returns the history of a new cluster, or of one whose release stored only its deployments. */
    private VersionHistory startHistory(Deployment deployment) throws IOException {
        if (!mayStartHistory) {
            throw new IOException("no other node has reported the cluster's schema yet");
        }
        List<Version> versions = new ArrayList<>();
        for (Deployment earlier : files.listDeployments()) {
            if (earlier.engines().jar() != null) {
                versions.add(new Version(earlier.engines().jar(), null));
            }
        }
        if (deployment.readSchemas(this::readPart).contains(configured.describeSchema())) {
            versions.add(writeVersion(configured, files::writePart));
        }
        return recordUse(VersionHistory.EMPTY, versions);
    }

    private void checkConfiguredApplication(Deployment deployment, VersionHistory known)
            throws IOException, IncompatibleApplicationException {
        if (known.entries().stream().allMatch(entry -> entry.version().equals(configuredVersion))) {
            return;
        }
        List<Schema> schemas = new ArrayList<>(known.readSchemas(this::readPart));
        if (!known.containsVersion(configuredVersion)) {
            schemas.addAll(deployment.readSchemas(this::readPart));
        }
        String problems = new CompatibilityCheck(schemas, schemas.getFirst(), known, this::readPart)
                .describeProblems(configured, false);
        if (!problems.isEmpty()) {
            throw new IncompatibleApplicationException(configured, problems);
        }
    }

    private void publishHistory(VersionHistory newHistory, Usage newUsage) throws IOException {
        history = recordUse(newHistory, newUsage.running().keySet());
        files.writeHistory(history);
        retainedCatalogs.put(configuredVersion, configured.application.catalog());
        retainedCatalogs.putAll(newUsage.running());
        List<OtherVersion> others = new ArrayList<>();
        long lastUnknownIdMs = Long.MIN_VALUE;
        for (VersionHistory.Entry entry : history.entries()) {
            Catalog catalog = retainVersion(entry);
            if (catalog == null) {
                lastUnknownIdMs = Math.max(lastUnknownIdMs, entry.computeLastIdMs());
            } else if (catalog != newUsage.frontEnd()) {
                others.add(new OtherVersion(catalog, entry.computeLastIdMs()));
            }
        }
        if (!newUsage.running().containsValue(newUsage.staged())) {
            // Other nodes may have switched to it already.
            others.add(new OtherVersion(newUsage.staged(), Long.MAX_VALUE));
        }
        usage = newUsage;
        catalogs = new FrontEndCatalogs(newUsage.frontEnd(), List.copyOf(others), lastUnknownIdMs);
    }

    /** Stores and loads entry's version. Returns null if its results have expired or its code is unavailable. */
    private @Nullable Catalog retainVersion(VersionHistory.Entry entry) {
        Version version = entry.version();
        try {
            if (version.schema() != null) {
                version.schema().readContent(this::readPart);
            }
            if (entry.retainedUntilMs() < System.currentTimeMillis()) {
                retainedCatalogs.remove(version);
            } else if (version.jar() != null && !retainedCatalogs.containsKey(version)) {
                retainedCatalogs.put(
                        version,
                        LoadedApplication.loadJar(version.jar().readContent(this::readPart), 0)
                                .catalog());
            }
        } catch (IOException | ConfigurationException e) {
            LOGGER.warn("Cannot load an earlier version of the application for its retries: {}", e.toString());
        }
        return retainedCatalogs.get(version);
    }

    private VersionHistory recordUse(VersionHistory base, Collection<Version> versions) {
        return base.recordUse(versions, System.currentTimeMillis(), retentionMs);
    }

    private static Version writeVersion(ApplicationCode code, Blob.PartWriter writer) throws IOException {
        return new Version(
                code.jar == null ? null : Blob.writeContent(code.jar, writer),
                Blob.writeContent(Deployment.MAPPER.writeValueAsBytes(code.describeSchema()), writer));
    }

    private static <T> T requireActivated(@Nullable T value) {
        if (value == null) {
            throw new HotshardException(
                    ErrorCode.UNAVAILABLE,
                    Outcome.NOT_APPLIED,
                    "this node has yet to get the application from another node");
        }
        return value;
    }
}
