package io.hotshard.server.deploy;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.deploy.Deployment.Release;
import io.hotshard.server.deploy.VersionHistory.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The code of the {@link RetainedVersions}. A version that no longer runs is loaded when a request ID needs it, and the
 * oldest are unloaded above a limit. Each load serves all waiting requests, so any number of versions pass through
 * bounded memory. Thread-safe.
 */
final class VersionCache implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(VersionCache.class);
    private static final int MAX_WAITING_VISIT_COUNT = 16_384;
    private static final long RELOAD_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
    /** Also bounds the number of loaded versions. */
    private static final long MIN_VERSION_BYTES = 256 * 1024;

    /** One jar, or one bundled application. */
    static final class Slot {
        private final Version version;
        private volatile @Nullable LoadedApplication application;
        /** 0 while the version is running or not loaded. */
        private long chargedBytes;

        // Used by the cache's thread alone.
        private @Nullable HotshardException loadFailure;
        private long loadFailureNs;

        private Slot(Version version) {
            this.version = version;
        }

        @Nullable
        Catalog findCatalog() {
            LoadedApplication current = application;
            return current == null ? null : current.catalog();
        }
    }

    /**
     * The request IDs that concern the slot's version.
     *
     * @param lastIdMs the greatest request ID timestamp that the version can have admitted
     * @param lastExecutedIdMs the greatest that it can have executed
     */
    record Bound(Slot slot, long lastIdMs, long lastExecutedIdMs) {}

    private record Visit(
            long idTimestampMs, Set<Slot> remainingSlots, Consumer<Catalog> visitor, CompletableFuture<Void> future) {}

    private final Blob.PartReader parts;
    private final long maxBytes;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("version-cache").daemon().factory());
    private final AtomicInteger waitingVisitCount = new AtomicInteger();
    /** Used by the cache's thread alone. */
    private final List<Visit> visits = new ArrayList<>();

    /** The last deployed version of each jar. Loaded as a lower one, it would get the quarantines that a deploy has ended. */
    private final Map<Version, Long> releaseVersionsByKey = new ConcurrentHashMap<>();

    private Map<Version, Slot> slotsByKey = Map.of();
    /** By descending lastIdMs. */
    private volatile List<Bound> bounds = List.of();

    private final AtomicLong updateCount = new AtomicLong();

    VersionCache(Blob.PartReader parts, long maxBytes) {
        this.parts = parts;
        this.maxBytes = maxBytes;
    }

    /** Records that the shards run release, or have run it. */
    void recordRelease(Release release) {
        if (release.jar() != null) {
            releaseVersionsByKey.merge(release.toVersion(), release.version(), Math::max);
        }
    }

    /** Replaces the versions. The caller holds those of loadedVersions, so they do not count towards the limit. */
    synchronized void updateVersions(RetainedVersions retained, Map<Version, LoadedApplication> loadedVersions) {
        Map<Version, Long> lastIdsByKey = new HashMap<>();
        Map<Version, Long> lastExecutedIdsByKey = new HashMap<>();
        Map<Version, LoadedApplication> loadedByKey = new HashMap<>();
        loadedVersions.forEach((version, application) -> loadedByKey.put(createKey(version), application));
        loadedByKey.keySet().forEach(key -> lastIdsByKey.put(key, Long.MIN_VALUE));
        for (RetainedVersions.Entry entry : retained.listUnexpiredEntries()) {
            lastIdsByKey.merge(createKey(entry.version()), entry.lastIdMs(), Math::max);
            lastExecutedIdsByKey.merge(
                    createKey(entry.version()),
                    Objects.requireNonNullElse(entry.lastExecutedIdMs(), entry.lastIdMs()),
                    Math::max);
        }
        Map<Version, Slot> newSlots = new HashMap<>();
        List<Bound> newBounds = new ArrayList<>();
        lastIdsByKey.forEach((key, lastIdMs) -> {
            Slot slot = slotsByKey.getOrDefault(key, new Slot(key));
            LoadedApplication previous = slot.application;
            LoadedApplication loaded = loadedByKey.get(key);
            if (loaded != null && loaded.catalog().getVersion() >= getReleaseVersion(key)) {
                slot.application = loaded;
                slot.chargedBytes = 0;
            } else if (previous != null && slot.chargedBytes == 0) {
                retainApplication(slot, previous);
            }
            newSlots.put(key, slot);
            newBounds.add(new Bound(slot, lastIdMs, lastExecutedIdsByKey.getOrDefault(key, lastIdMs)));
        });
        newBounds.sort(Comparator.comparingLong(Bound::lastIdMs).reversed());
        slotsByKey = newSlots;
        bounds = List.copyOf(newBounds);
        updateCount.incrementAndGet();
        unloadExcess(1);
    }

    /** version must be among the loaded versions of the last update. */
    synchronized Slot getSlot(Version version) {
        return Objects.requireNonNull(slotsByKey.get(createKey(version)));
    }

    /** Returns how often {@link #getBounds} has been replaced. */
    long getUpdateCount() {
        return updateCount.get();
    }

    /** Returns all versions, by descending lastIdMs. */
    List<Bound> getBounds() {
        return bounds;
    }

    /** Returns the greatest request ID timestamp that a version other than excluded can have executed. */
    long getLastIdMs(Slot excluded) {
        List<Bound> current = bounds;
        int index = !current.isEmpty() && current.getFirst().slot() == excluded ? 1 : 0;
        return index < current.size() ? current.get(index).lastIdMs() : Long.MIN_VALUE;
    }

    /** Returns false if the shards have confirmed that no version other than excluded has executed idTimestampMs. */
    boolean mayHaveExecuted(Slot excluded, long idTimestampMs) {
        List<Bound> current = bounds;
        for (int index = 0; index < current.size() && current.get(index).lastIdMs() >= idTimestampMs; index++) {
            if (current.get(index).slot() != excluded && current.get(index).lastExecutedIdMs() >= idTimestampMs) {
                return true;
            }
        }
        return false;
    }

    /**
     * Passes to visitor, one at a time, each version other than excluded that can have executed idTimestampMs. Loaded
     * versions are visited on the caller's thread. The future fails with HotshardException, whose outcome is UNKNOWN.
     */
    CompletableFuture<Void> visitCatalogs(Slot excluded, long idTimestampMs, Consumer<Catalog> visitor) {
        Visit visit = new Visit(idTimestampMs, new LinkedHashSet<>(), visitor, new CompletableFuture<>());
        for (Bound bound : bounds) {
            if (bound.lastIdMs() >= idTimestampMs && bound.slot() != excluded) {
                visit.remainingSlots().add(bound.slot());
                Catalog catalog = bound.slot().findCatalog();
                if (catalog != null && !visitCatalog(visit, bound.slot(), catalog)) {
                    return visit.future();
                }
            }
        }
        if (visit.remainingSlots().isEmpty()) {
            visit.future().complete(null);
        } else {
            queueVisit(visit);
        }
        return visit.future();
    }

    /** Runs task on the cache's thread. The task is dropped if the node is stopping. */
    void executeTask(Runnable task) {
        try {
            thread.execute(task);
        } catch (RejectedExecutionException e) {
            LOGGER.debug("The node is stopping, so it loads no earlier version", e);
        }
    }

    /** Does not wait for the thread, which a constructor can have blocked. */
    @Override
    public void close() {
        thread.shutdownNow();
    }

    /** A jar that was both configured and deployed has one slot. */
    private static Version createKey(Version version) {
        return version.jar() == null ? version : new Version(version.jar(), null);
    }

    private long getReleaseVersion(Version key) {
        return releaseVersionsByKey.getOrDefault(key, 0L);
    }

    private void queueVisit(Visit visit) {
        var _ = visit.future().whenComplete((_, _) -> waitingVisitCount.decrementAndGet());
        if (waitingVisitCount.incrementAndGet() > MAX_WAITING_VISIT_COUNT) {
            String message = MAX_WAITING_VISIT_COUNT + " calls are waiting for earlier versions of the application";
            visit.future().completeExceptionally(new HotshardException(ErrorCode.OVERLOADED, Outcome.UNKNOWN, message));
            return;
        }
        executeTask(() -> {
            visits.add(visit);
            if (visits.size() == 1) {
                executeTask(this::visitNextVersion);
            }
        });
    }

    /** Loads a version for the oldest visit, and passes it to all that need it. */
    private void visitNextVersion() {
        Visit oldest = visits.getFirst();
        Slot slot = oldest.remainingSlots().iterator().next();
        if (bounds.stream().noneMatch(bound -> bound.slot() == slot && bound.lastIdMs() >= oldest.idTimestampMs())) {
            oldest.remainingSlots().remove(slot);
        } else {
            List<Visit> waiting = visits.stream()
                    .filter(visit -> visit.remainingSlots().contains(slot))
                    .toList();
            try {
                Catalog catalog = loadCatalog(slot);
                waiting.forEach(visit -> visitCatalog(visit, slot, catalog));
            } catch (HotshardException e) {
                waiting.forEach(visit -> visit.future().completeExceptionally(e));
            }
        }
        for (Visit visit : visits) {
            if (visit.remainingSlots().isEmpty()) {
                visit.future().complete(null);
            }
        }
        visits.removeIf(visit -> visit.future().isDone());
        if (!visits.isEmpty()) {
            executeTask(this::visitNextVersion);
        }
    }

    /** Returns false if the visit has failed. */
    private static boolean visitCatalog(Visit visit, Slot slot, Catalog catalog) {
        try {
            visit.visitor().accept(catalog);
            visit.remainingSlots().remove(slot);
            return true;
        } catch (RuntimeException e) {
            visit.future().completeExceptionally(e);
            return false;
        }
    }

    private Catalog loadCatalog(Slot slot) {
        Catalog loaded = slot.findCatalog();
        if (loaded != null) {
            return loaded;
        }
        if (slot.loadFailure != null && System.nanoTime() - slot.loadFailureNs < RELOAD_DELAY_NS) {
            throw slot.loadFailure;
        }
        unloadExcess(0);
        try {
            LoadedApplication application =
                    ApplicationCode.loadVersion(slot.version, getReleaseVersion(slot.version), parts);
            addApplication(slot, application);
            return application.catalog();
        } catch (IOException | RuntimeException e) {
            String message = "cannot load an earlier version of the application, which may have executed the request: "
                    + (e instanceof ConfigurationException ? e.getMessage() : e);
            LOGGER.warn("Refusing a call: {}", message);
            slot.loadFailure = new HotshardException(ErrorCode.UNAVAILABLE, Outcome.UNKNOWN, message);
            slot.loadFailureNs = System.nanoTime();
            throw slot.loadFailure;
        }
    }

    private synchronized void addApplication(Slot slot, LoadedApplication application) {
        if (slot.application == null) {
            retainApplication(slot, application);
            unloadExcess(1);
        }
    }

    private void retainApplication(Slot slot, LoadedApplication application) {
        Blob jar = slot.version.jar();
        if (jar != null) {
            application.releaseJar(() -> jar.readContent(parts));
        }
        slot.application = application;
        slot.chargedBytes = Math.max(MIN_VERSION_BYTES, application.estimateRetainedBytes());
    }

    /** Unloads the versions with the oldest request IDs until the others fit, or only minLoadedCount are left. */
    private synchronized void unloadExcess(int minLoadedCount) {
        long totalBytes = 0;
        int loadedCount = 0;
        for (Bound bound : bounds) {
            Slot slot = bound.slot();
            if (slot.chargedBytes == 0) {
                continue;
            }
            if (loadedCount < minLoadedCount || totalBytes + slot.chargedBytes <= maxBytes) {
                totalBytes += slot.chargedBytes;
                loadedCount++;
            } else {
                slot.application = null;
                slot.chargedBytes = 0;
            }
        }
    }
}
