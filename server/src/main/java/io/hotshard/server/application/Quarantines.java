package io.hotshard.server.application;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entry points that one node refuses to run. One is <em>suspected</em> while some node runs it and cannot interrupt
 * it, and is <em>quarantined</em> once that has taken too long. Thread-safe.
 */
final class Quarantines {
    /** What nodeId tells its peers: its own suspects, and the active quarantines of all nodes. */
    record Report(int nodeId, Set<EntryPoint> suspects, List<Quarantine> quarantines) {}

    /** A node that is paused or dead stops renewing its suspicions, which then expire. */
    static final long SUSPICION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    static final int INITIAL_DURATION_SECONDS = 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(Quarantines.class);

    private record Lease<T>(T value, long expiryNs) {}

    private record Refusal(EntryPoint entryPoint, ErrorCode code, String message) {}

    private final int nodeId;
    private final LongSupplier clockNs;
    private final Runnable onChange;
    private final Map<Integer, Lease<Set<EntryPoint>>> suspectsByNodeId = new HashMap<>();
    /** Keeps an expired quarantine, so that a peer's report cannot restart it and the next one is longer. */
    private final Map<EntryPoint, Lease<Quarantine>> quarantinesByEntryPoint = new LinkedHashMap<>();

    private Set<EntryPoint> localSuspects = Set.of();
    /** A snapshot that is never modified. Quarantines precede suspicions. */
    private volatile Refusal[] refusals = {};

    /** onChange runs when this node's report has news, and must not block. */
    Quarantines(int nodeId, LongSupplier clockNs, Runnable onChange) {
        this.nodeId = nodeId;
        this.clockNs = clockNs;
        this.onChange = onChange;
    }

    /** Throws FunctionRefusedException for a suspected or quarantined entry point. Takes no lock. */
    void checkEntryPoint(long releaseId, String functionName, Phase phase) {
        for (Refusal refusal : refusals) {
            EntryPoint entryPoint = refusal.entryPoint();
            if (entryPoint.coversRelease(releaseId)
                    && entryPoint.phase() == phase
                    && entryPoint.functionName().equals(functionName)) {
                throw entryPoint.createRefusal(refusal.code(), refusal.message());
            }
        }
    }

    synchronized void setLocalSuspects(Set<EntryPoint> suspects) {
        if (!suspects.equals(localSuspects)) {
            localSuspects = suspects;
            onChange.run();
            refreshRefusals();
        }
    }

    /** The duration doubles with each quarantine of entryPoint. */
    synchronized void quarantineTemporarily(EntryPoint entryPoint, String location) {
        Lease<Quarantine> previous = quarantinesByEntryPoint.get(entryPoint);
        long seconds = previous == null ? 0 : 2L * previous.value().durationSeconds();
        addQuarantine(new Quarantine(
                entryPoint, nodeId, location, Math.clamp(seconds, INITIAL_DURATION_SECONDS, Quarantine.UNTIL_DEPLOY)));
    }

    void quarantineUntilDeploy(EntryPoint entryPoint, String location) {
        addQuarantine(new Quarantine(entryPoint, nodeId, location, Quarantine.UNTIL_DEPLOY));
    }

    /** Ignores quarantine unless it is longer than every earlier one of its entry point. */
    synchronized void addQuarantine(Quarantine quarantine) {
        Lease<Quarantine> previous = quarantinesByEntryPoint.get(quarantine.entryPoint());
        if (previous == null || previous.value().durationSeconds() < quarantine.durationSeconds()) {
            long expiryNs = clockNs.getAsLong() + TimeUnit.SECONDS.toNanos(quarantine.durationSeconds());
            quarantinesByEntryPoint.put(quarantine.entryPoint(), new Lease<>(quarantine, expiryNs));
            onChange.run();
            refreshRefusals();
            LOGGER.error("releaseId={}: {}", quarantine.entryPoint().releaseId(), quarantine);
        }
    }

    synchronized void mergeReport(Report report) {
        report.quarantines().forEach(this::addQuarantine);
        suspectsByNodeId.put(
                report.nodeId(), new Lease<>(report.suspects(), clockNs.getAsLong() + SUSPICION_TIMEOUT_NS));
        refreshRefusals();
    }

    synchronized Report createReport() {
        return new Report(nodeId, localSuspects, listActiveQuarantines());
    }

    synchronized List<Quarantine> listActiveQuarantines() {
        return quarantinesByEntryPoint.values().stream()
                .filter(lease -> !hasExpired(lease))
                .map(Lease::value)
                .toList();
    }

    /** Must also run periodically, to end the refusals that have expired. */
    synchronized void refreshRefusals() {
        suspectsByNodeId.values().removeIf(this::hasExpired);
        List<Refusal> current = new ArrayList<>();
        for (Quarantine quarantine : listActiveQuarantines()) {
            current.add(new Refusal(quarantine.entryPoint(), ErrorCode.FUNCTION_FAILED, quarantine.toString()));
        }
        addSuspicions(nodeId, localSuspects, current);
        suspectsByNodeId.forEach((peerId, lease) -> addSuspicions(peerId, lease.value(), current));
        refusals = current.toArray(Refusal[]::new);
    }

    private boolean hasExpired(Lease<?> lease) {
        return clockNs.getAsLong() - lease.expiryNs() >= 0;
    }

    private static void addSuspicions(int blockedNodeId, Set<EntryPoint> suspects, List<Refusal> output) {
        for (EntryPoint suspect : suspects) {
            output.add(new Refusal(suspect, ErrorCode.OVERLOADED, suspect + " is blocking nodeId=" + blockedNodeId));
        }
    }
}
