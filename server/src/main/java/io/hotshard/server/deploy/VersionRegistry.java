package io.hotshard.server.deploy;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.schema.Schema;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.deploy.Deployment.Release;
import io.hotshard.server.deploy.VersionHistory.Version;
import io.hotshard.server.http.FrontEndCatalogs;
import io.hotshard.server.http.FunctionRoutes.FunctionCaller;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains one node's {@link VersionHistory}. It admits the configured application only if that is compatible with
 * the history, and passes the {@link RetainedVersions} to the node's {@link VersionCache}. Thread-safe.
 */
final class VersionRegistry implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(VersionRegistry.class);
    private static final long MAX_CACHE_BYTES =
            Math.min(96L << 20, Runtime.getRuntime().maxMemory() / 10);
    private static final long MAX_FETCH_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    /** What the node runs. applications holds the deployment's releases and the configured application. */
    private record Usage(
            Deployment deployment, Map<Version, LoadedApplication> applications, Catalog frontEnd, Catalog staged) {}

    private record OtherCatalogs(
            VersionCache cache,
            VersionCache.Slot slot,
            long getLastUnknownIdMs,
            List<Long> getJarIds,
            boolean isUnannounced)
            implements FrontEndCatalogs.OtherVersions {
        @Override
        public long getLastIdMs() {
            return cache.getLastIdMs(slot);
        }

        @Override
        public boolean mayHaveExecuted(long idTimestampMs) {
            return cache.mayHaveExecuted(slot, idTimestampMs);
        }

        @Override
        public CompletableFuture<Void> visitCatalogs(long idTimestampMs, Consumer<Catalog> visitor) {
            return cache.visitCatalogs(slot, idTimestampMs, visitor);
        }
    }

    private final ApplicationCode configured;
    private final Version configuredVersion;
    private final ApplicationFiles files;
    private final ApplicationPeers peers;
    private final ShardVersionProbe probe;
    private final long retentionMs;
    private final boolean isFirstStart;

    private final VersionCache cache = new VersionCache(this::readPart, MAX_CACHE_BYTES);
    /** The history of the latest successful write. */
    private VersionHistory storedHistory;

    /** Versions that a node has announced to run, until the deployment lists them as open. The directory can be down. */
    private final Set<Version> announcedVersions = new LinkedHashSet<>();

    private Set<Version> storedAnnouncedVersions;

    /** The nodes that have confirmed the announcement of the configured application. */
    private final Set<Integer> informedNodeIds = ConcurrentHashMap.newKeySet();

    /** Set once all nodes have confirmed the announcement, or all have run the configured application. */
    private boolean isKnownToAllNodes;

    /** Whether the configured application is in use beside another, and some node may not know it. */
    private volatile boolean isUnannounced;

    /** Whether the configured application is new, and no other node has confirmed its upload. */
    private boolean isUploadDue;

    private RetainedVersions retained = RetainedVersions.EMPTY;
    private volatile boolean hasAllFiles = true;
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
            ShardVersionProbe probe,
            long retentionMs,
            boolean ownsData,
            boolean isFirstStart)
            throws IOException {
        this.configured = configured;
        this.configuredVersion = configured.writeVersion(configured.countRevisions(), _ -> {});
        this.files = files;
        this.peers = peers;
        this.probe = probe;
        this.retentionMs = retentionMs;
        this.isFirstStart = isFirstStart;
        VersionHistory stored = files.readHistory();
        this.history = Objects.requireNonNullElse(stored, VersionHistory.EMPTY);
        this.storedHistory = history;
        this.storedAnnouncedVersions = Set.copyOf(files.readAnnouncedVersions());
        announcedVersions.addAll(storedAnnouncedVersions);
        this.mayStartHistory = stored == null && ownsData;
        try {
            files.listDeployments().forEach(deployment -> cache.recordRelease(deployment.engines()));
        } catch (IOException e) {
            LOGGER.warn(
                    "Cannot read the earlier deployments, so an ended quarantine can apply to their jars: {}",
                    e.toString());
        }
        if (!ownsData && isFirstStart) {
            files.markUnfinishedFirstStart();
        } else if (!ownsData && stored == null) {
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
                : recordUse(history, listRunningVersions(current.deployment()));
    }

    /** Returns the deployment of {@link #getHistory}, which is INITIAL until {@link #activateDeployment}. */
    Deployment getDeployment() {
        Usage current = usage;
        return current == null ? Deployment.INITIAL : current.deployment();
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

    /**
     * Merges peerHistory, and adds the configured application if deployment uses it. A refusal stores no history. Throws
     * IOException if that application is new, peerHistory has entries, and no peer accepts the upload.
     */
    synchronized void admitConfiguredApplication(Deployment deployment, VersionHistory peerHistory)
            throws IOException, IncompatibleApplicationException {
        VersionHistory merged = history.mergeEntries(peerHistory.entries());
        if (merged.entries().isEmpty()) {
            merged = startHistory(deployment);
        } else if (history.entries().isEmpty()) {
            // The node that started the history can have missed deploys of the first release.
            List<Version> missedVersions = new ArrayList<>(listStoredDeployedVersions());
            missedVersions.removeIf(merged::containsVersion);
            merged = recordUse(merged, missedVersions);
            announcementDue |= !missedVersions.isEmpty();
        }
        if (deployment.usesConfiguredApplication()) {
            Version previous = history.configured();
            boolean isReplaced = previous != null && !previous.equals(configuredVersion);
            boolean isNewToPeers = !peerHistory.entries().isEmpty() && !peerHistory.containsVersion(configuredVersion);
            if (previous == null || isReplaced || isNewToPeers) {
                checkConfiguredApplication(deployment, merged, peerHistory);
            }
            isUploadDue |= isReplaced || isNewToPeers;
            if (isUploadDue && !peerHistory.entries().isEmpty()) {
                // A node that learns of this version loads it for every write, also after this node has crashed.
                List<byte[]> parts = new ArrayList<>();
                configured.writeVersion(configured.countRevisions(), parts::add);
                peers.uploadParts(parts);
                isUploadDue = false;
            }
            merged = recordUse(
                            merged, List.of(configuredVersion, Objects.requireNonNullElse(previous, configuredVersion)))
                    .withConfigured(configuredVersion);
            if (previous != null && isReplaced && previous.jar() != null) {
                // It can have run since the deployment closed it.
                announcedVersions.add(previous);
            }
            if (peerHistory.configured() != null) {
                announcedVersions.add(peerHistory.configured());
            }
            announcementDue |= !peerHistory.entries().isEmpty() && (isReplaced || isNewToPeers);
        }
        if (merged.containsVersion(configuredVersion)) {
            // Also after a deploy: backups and retries need the jar, and every other copy can go with its disk.
            configured.writeVersion(configured.countRevisions(), files::writePart);
        }
        history = merged;
    }

    /** Makes deployment's versions known, before they run. loader returns the application of a release. */
    synchronized void activateDeployment(Deployment deployment, Function<Release, LoadedApplication> loader)
            throws IOException {
        Map<Version, LoadedApplication> applications = new LinkedHashMap<>();
        applications.put(configuredVersion, configured.application);
        deployment.listReleases().forEach(release -> applications.put(identifyVersion(release), loader.apply(release)));
        Usage next = new Usage(
                deployment,
                applications,
                loader.apply(deployment.frontEnds()).catalog(),
                loader.apply(deployment.staged()).catalog());
        publishHistory(usage == null ? history : getHistory(), next);
    }

    /** Takes the announcement of a node that has started with another configured application. */
    synchronized void receiveAnnouncement(VersionHistory announced) throws IOException {
        if (announced.configured() != null && getDeployment().usesConfiguredApplication()) {
            announcedVersions.add(announced.configured());
        }
        mergeHistory(announced);
    }

    synchronized void mergeHistory(VersionHistory announced) throws IOException {
        publishHistory(history.mergeEntries(announced.entries()), requireActivated(usage));
    }

    /** Returns the catalog of application, which runs as the active release, with its comparator. */
    synchronized Catalog createEngineCatalog(Release release, LoadedApplication application, FunctionCaller caller) {
        Catalog catalog = application.catalog();
        Version version = identifyVersion(release);
        // A bundled application's earlier revisions are retained versions of their own.
        Catalog previousRevision = version.jar() == null ? null : application.findPreviousRevision();
        HomeLookups lookups = new HomeLookups(
                cache,
                cache.getSlot(version),
                catalog,
                previousRevision,
                caller,
                version.computeJarId(),
                () -> release.jar() == null && isUnannounced);
        return new Catalog(application.application(), catalog.getVersion(), catalog.getMonitor(), lookups);
    }

    Version identifyVersion(Release release) {
        return release.jar() == null ? configuredVersion : release.toVersion();
    }

    /** Returns null unless deployment is the active one. */
    synchronized @Nullable RetainedVersions findRetainedVersions(Deployment deployment) {
        return usage != null && usage.deployment().equals(deployment) ? retained : null;
    }

    /** Repeats the writes and fetches that failed when the deployment was activated, or whose files have been removed. */
    synchronized void completeFiles() {
        if (usage != null && !files.hasHistory()) {
            storedHistory = VersionHistory.EMPTY;
            hasAllFiles = false;
        }
        if (!hasAllFiles) {
            storeFiles();
        }
    }

    /** Deletes the jars that no request ID can need any more, and those of interrupted deploys that a later deployment has superseded. */
    synchronized void deleteExpiredJars() throws IOException {
        Usage current = usage;
        if (current == null || current.deployment().retainedVersions() == null) {
            return;
        }
        Set<String> digests = new HashSet<>(files.listJarPartsPrecedingDeployment());
        Stream.concat(
                        history.listVersions().stream().map(Version::jar),
                        files.listDeployments().stream()
                                .filter(stored ->
                                        stored.revision() < current.deployment().revision())
                                .map(stored -> stored.staged().jar()))
                .filter(Objects::nonNull)
                .forEach(jar -> digests.addAll(jar.partDigests()));
        digests.removeAll(listRequiredDigests(current.deployment()));
        Stream.of(
                        List.of(configuredVersion, Objects.requireNonNullElse(history.configured(), configuredVersion)),
                        announcedVersions,
                        current.applications().keySet())
                .flatMap(Collection::stream)
                .forEach(version -> version.listPartDigests().forEach(digests::remove));
        for (String digest : digests) {
            files.deleteUnusedPart(digest);
        }
    }

    @Override
    public void close() {
        cache.close();
    }

    /** Tells running nodes of a replaced application. They can fetch it, so this node must be serving HTTP. */
    void announceReplacement() throws IOException {
        informedNodeIds.addAll(peers.announceVersions(getHistory(), informedNodeIds));
        announcementDue = false;
    }

    /** Repeats the announcement to the nodes that have missed it, as long as they can be running another jar. */
    void completeAnnouncement() throws IOException {
        if (!isUnannounced) {
            return;
        }
        List<Integer> nodeIds = peers.listNodeIds();
        if (!informedNodeIds.containsAll(nodeIds)) {
            informedNodeIds.addAll(peers.announceVersions(getHistory(), informedNodeIds));
        }
        if (informedNodeIds.containsAll(nodeIds)) {
            synchronized (this) {
                isKnownToAllNodes = true;
                publishHistory(history, requireActivated(usage));
            }
        }
    }

    /** Returns the versions that stay open on this node until the deployment lists them as open. */
    synchronized List<Version> listAnnouncedVersions() {
        return List.copyOf(announcedVersions);
    }

    boolean isAnnouncementDue() {
        return announcementDue;
    }

    /** Returns a part, and stores it if it had to be fetched. */
    byte[] readPart(String digest) throws IOException {
        byte[] part = files.findPart(digest);
        if (part == null) {
            part = peers.fetchPart(digest);
            try {
                files.writePart(part);
            } catch (IOException e) {
                LOGGER.debug("Cannot store part {}, which completeFiles fetches again", digest, e);
            }
        }
        return part;
    }

    /** Returns the history of a new cluster, or of one whose release stored only its deployments. */
    private VersionHistory startHistory(Deployment deployment) throws IOException {
        if (!mayStartHistory) {
            throw new IOException("no other node has reported the cluster's schema yet");
        }
        List<Version> versions = new ArrayList<>(listStoredDeployedVersions());
        boolean hasRunPreviousRevision = !isFirstStart && configured.countRevisions() > 0;
        if (hasRunPreviousRevision
                || deployment
                        .readSchemas(this::readPart)
                        .contains(configured.describeSchema().removeHomes())) {
            versions.add(configured.writeVersion(0, files::writePart));
        }
        return recordUse(VersionHistory.EMPTY, versions);
    }

    private List<Version> listStoredDeployedVersions() throws IOException {
        return files.listDeployments().stream()
                .filter(deployment -> deployment.formatVersion() == Deployment.FIRST_FORMAT_VERSION)
                .map(Deployment::engines)
                .filter(release -> release.jar() != null)
                .map(Release::toVersion)
                .toList();
    }

    private void checkConfiguredApplication(Deployment deployment, VersionHistory known, VersionHistory peerHistory)
            throws IOException, IncompatibleApplicationException {
        if (known.entries().stream().allMatch(entry -> entry.version().equals(configuredVersion))) {
            return;
        }
        List<Schema> schemas = new ArrayList<>(known.readSchemas(List.of(), this::readPart));
        if (!known.containsVersion(configuredVersion)) {
            schemas.addAll(deployment.readSchemas(this::readPart));
        }
        List<Version> running = Stream.of(known.configured(), peerHistory.configured())
                .filter(version -> version != null && !version.equals(configuredVersion))
                .distinct()
                .toList();
        String problems = new CompatibilityCheck(schemas, schemas.getFirst(), running, this::readPart)
                .describeProblems(configured, false);
        if (!problems.isEmpty()) {
            throw new IncompatibleApplicationException(configured, problems);
        }
    }

    private void publishHistory(VersionHistory newHistory, Usage newUsage) throws IOException {
        Deployment deployment = newUsage.deployment();
        VersionHistory next = recordUse(newHistory, listRunningVersions(deployment));
        RetainedVersions nextRetained = RetainedVersions.readVersions(deployment, next, this::readPart);
        if (deployment.engines().jar() == null) {
            // A deploy can replace it before the deployment has reopened it.
            announcedVersions.add(configuredVersion);
        }
        Set<Version> unlistedVersions = announcedVersions.stream()
                .filter(version -> !nextRetained.isOpen(version))
                .collect(Collectors.toSet());
        if (!unlistedVersions.equals(storedAnnouncedVersions)) {
            // Once the history names another jar, nothing else records that these have run since their closing.
            files.writeAnnouncedVersions(unlistedVersions);
            storedAnnouncedVersions = unlistedVersions;
        }
        if (!Objects.equals(next.configured(), storedHistory.configured())) {
            // Nothing else records that this jar has run.
            files.writeHistory(next);
            storedHistory = next;
        }
        history = next;
        retained = nextRetained;
        announcedVersions.removeIf(retained::isOpen);
        RetainedVersions current = deployment.usesConfiguredApplication()
                ? retained.openVersions(List.of(configuredVersion)).openVersions(announcedVersions)
                : retained.openVersions(announcedVersions);
        List<Long> jarIds = deployment.usesConfiguredApplication() ? listOpenJarIds(current) : List.of();
        isKnownToAllNodes |= jarIds.size() == 1;
        isUnannounced = jarIds.size() > 1 && !isKnownToAllNodes;
        cache.recordRelease(deployment.engines());
        cache.updateVersions(current, newUsage.applications());
        usage = newUsage;
        VersionCache.Slot frontEndSlot = cache.getSlot(identifyVersion(deployment.frontEnds()));
        catalogs = new FrontEndCatalogs(
                newUsage.frontEnd(),
                newUsage.staged(),
                new OtherCatalogs(cache, frontEndSlot, findLastUnknownIdMs(), jarIds, isUnannounced),
                () -> probe.confirmVersion(deployment.engines().version()));
        storeFiles();
    }

    /** Returns the IDs of the configured applications that some node can be running, this node's first. */
    private List<Long> listOpenJarIds(RetainedVersions versions) {
        return Stream.concat(
                        Stream.of(configuredVersion),
                        versions.entries().stream()
                                .map(RetainedVersions.Entry::version)
                                .filter(version -> version.wasConfigured() && versions.isOpen(version)))
                .map(Version::computeJarId)
                .distinct()
                .toList();
    }

    /** Returns the greatest request ID timestamp of the expired versions, and of those that another release bundled. */
    private long findLastUnknownIdMs() {
        return retained.entries().stream()
                .filter(entry ->
                        entry.version().jar() == null && !entry.version().equals(configuredVersion))
                .mapToLong(RetainedVersions.Entry::lastIdMs)
                .reduce(retained.lastExpiredIdMs(), Math::max);
    }

    /** Keeps this node's copies complete, for when the other nodes are gone. The node can run without them. */
    private synchronized void storeFiles() {
        Deployment deployment = requireActivated(usage).deployment();
        IOException failure;
        try {
            files.writeDeployment(deployment);
            if (!history.equals(storedHistory)) {
                files.writeHistory(history);
                storedHistory = history;
            }
            failure = storeMissingParts(listRequiredDigests(deployment));
        } catch (IOException e) {
            failure = e;
        }
        if (failure != null && hasAllFiles) {
            LOGGER.warn("Cannot store all files of the application's versions, and will retry: {}", failure.toString());
        }
        hasAllFiles = failure == null;
    }

    private Set<String> listRequiredDigests(Deployment deployment) {
        Set<String> digests = new LinkedHashSet<>();
        Stream.concat(
                        Stream.of(deployment.schemaHistory(), deployment.retainedVersions()),
                        history.listVersions().stream().map(Version::schema))
                .filter(Objects::nonNull)
                .forEach(blob -> digests.addAll(blob.partDigests()));
        retained.listUnexpiredEntries()
                .forEach(entry -> digests.addAll(entry.version().listPartDigests()));
        return digests;
    }

    /** Throws if a write fails. Returns the failure of a fetch, after which it continues for MAX_FETCH_DELAY_NS. */
    private @Nullable IOException storeMissingParts(Set<String> digests) throws IOException {
        List<String> missing = new ArrayList<>(
                digests.stream().filter(digest -> !files.containsPart(digest)).toList());
        // A part that no node has must not always precede the others.
        Collections.shuffle(missing);
        IOException failure = null;
        long failureTimeNs = 0;
        for (String digest : missing) {
            if (failure != null && System.nanoTime() - failureTimeNs > MAX_FETCH_DELAY_NS) {
                break;
            }
            byte[] part;
            try {
                part = peers.fetchPart(digest);
            } catch (IOException e) {
                failureTimeNs = failure == null ? System.nanoTime() : failureTimeNs;
                failure = e;
                continue;
            }
            files.writePart(part);
        }
        return failure;
    }

    private List<Version> listRunningVersions(Deployment deployment) {
        return List.of(identifyVersion(deployment.engines()), identifyVersion(deployment.frontEnds()));
    }

    private VersionHistory recordUse(VersionHistory base, Collection<Version> versions) {
        return base.recordUse(versions, System.currentTimeMillis(), retentionMs);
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
