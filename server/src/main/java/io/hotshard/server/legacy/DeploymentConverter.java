package io.hotshard.server.legacy;

import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaComparison;
import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.ApplicationHistory;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.cluster.deployment.IncompatibleApplicationException;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.deployment.Release.Origin;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.legacy.LegacyDeployment.LegacyRelease;
import io.hotshard.server.legacy.LegacyNodeReport.Evidence;
import io.hotshard.server.legacy.VersionHistory.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the first {@link Deployment} of a cluster that an earlier release has created. Several nodes can propose
 * different ones. The directory stores one, and no node runs an application until then.
 */
public record DeploymentConverter(Blob.PartReader parts, Blob.PartWriter uploader) {
    /** A configured application, with the schema that was stored for it. */
    private record Candidate(Version version, Schema schema) {}

    /** Throws IOException until enough nodes have reported. */
    public Deployment convertSetting(ClusterState state, Map<Integer, LegacyNodeReport> reportsByNodeId)
            throws IOException, IncompatibleApplicationException {
        Deployment converted = Deployment.findInState(state);
        if (converted != null) {
            return converted;
        }
        SettingRecord setting = state.findSetting(Deployment.SETTING_NAME);
        LegacyDeployment legacy = setting == null
                ? LegacyDeployment.INITIAL
                : Documents.decodeJson(setting.value(), LegacyDeployment.class, 1, 2);
        Collection<LegacyNodeReport> reports = reportsByNodeId.values();
        Evidence evidence =
                Collections.max(reports.stream().map(LegacyNodeReport::evidence).toList());
        requireReports(
                state,
                reportsByNodeId.keySet(),
                evidence != Evidence.HISTORY && (legacy.engines().jar() == null || legacy.retainedVersions() == null));
        List<Version> configuredVersions = reports.stream()
                .filter(report -> report.evidence() == evidence)
                .map(LegacyNodeReport::configured)
                .toList();
        List<VersionHistory.Entry> history =
                reports.stream().flatMap(report -> report.history().stream()).toList();
        Set<Version> knownVersions = new LinkedHashSet<>();
        history.forEach(entry -> knownVersions.add(entry.version()));
        Set<Version> runningVersions = new LinkedHashSet<>();
        for (LegacyRelease release : List.of(legacy.engines(), legacy.frontEnds())) {
            runningVersions.addAll(
                    release.jar() == null ? configuredVersions : List.of(new Version(release.jar(), null)));
        }
        reports.forEach(report -> runningVersions.addAll(report.reopenedVersions()));
        if (evidence == Evidence.DATA) {
            knownVersions.addAll(selectReplacedVersions(legacy, configuredVersions));
        }
        RetainedVersions retained = legacy.retainedVersions() == null
                ? RetainedVersions.convertHistory(history)
                : Documents.readBlob(legacy.retainedVersions(), RetainedVersions.class, parts);
        List<LegacyVersion> legacyVersions = retained.listLegacyVersions(knownVersions, runningVersions).stream()
                .filter(version -> !wasDiscarded(version, history))
                .toList();
        Release release = legacy.engines().jar() == null
                ? convertConfiguredRelease(configuredVersions, knownVersions, legacyVersions)
                : convertDeployedRelease(legacy, legacyVersions);
        return Deployment.createRunning(
                legacy.revision() + 1, release, LegacyVersions.writeVersions(legacyVersions, uploader));
    }

    /**
     * From layout 2 on, every node announced its versions to all others, so a majority of the directory's voters, which
     * the commit needs too, is enough. If none of them has a history, any other node can be the only one that knows a version.
     */
    private static void requireReports(ClusterState state, Set<Integer> reportingNodeIds, boolean requiresAllNodes)
            throws IOException {
        List<Integer> nodeIds = requiresAllNodes
                ? state.getNodes().stream()
                        .filter(NodeRecord::isActive)
                        .map(NodeRecord::nodeId)
                        .toList()
                : state.getShard(DirectoryShard.SHARD_ID).getDataNodeIds();
        List<Integer> missingNodeIds = nodeIds.stream()
                .filter(nodeId -> !reportingNodeIds.contains(nodeId))
                .sorted()
                .toList();
        if (requiresAllNodes ? !missingNodeIds.isEmpty() : 2 * missingNodeIds.size() >= nodeIds.size()) {
            throw new IOException("the upgrade waits for nodes " + missingNodeIds + " to report their application");
        }
    }

    /** Layout 2 copied no jar to new nodes once it had expired by their clocks. */
    private boolean wasDiscarded(LegacyVersion version, List<VersionHistory.Entry> history) {
        Blob jar = new Blob(version.jarPartDigests());
        long retainedUntilMs = history.stream()
                .filter(entry -> jar.equals(entry.version().jar()))
                .mapToLong(VersionHistory.Entry::retainedUntilMs)
                .reduce(version.lastIdMs(), Math::max);
        try {
            if (history.stream().anyMatch(entry -> entry.lastUseMs() > retainedUntilMs)) {
                jar.readContent(parts);
            }
            return false;
        } catch (IOException _) {
            return true;
        }
    }

    /** Returns those of versions that can be the application from before the first deploy of layout 1. */
    private List<Version> selectReplacedVersions(LegacyDeployment legacy, List<Version> versions) throws IOException {
        List<Schema> schemas = legacy.readSchemas(parts);
        return readCandidates(versions).stream()
                .filter(candidate -> candidate.version().jar() == null || schemas.contains(candidate.schema()))
                .map(Candidate::version)
                .toList();
    }

    /** All nodes have stopped, so the front ends can switch at once. A release that was only staged is dropped. */
    private Release convertDeployedRelease(LegacyDeployment legacy, List<LegacyVersion> legacyVersions)
            throws IOException {
        LegacyRelease running = legacy.engines();
        List<Schema> schemas = legacy.readSchemas(parts);
        ApplicationDescriptor application = describeApplication(running.jar(), schemas.get(running.schemaIndex()));
        return new ApplicationHistory(
                        RemovedFunctionHomes.appendHomes(schemas, application.schema(), legacyVersions, parts),
                        List.of())
                .createRelease(running.version(), application, Origin.COMMAND, uploader);
    }

    /** configuredVersions has one element for each node. A node whose jar conflicts with the selected one is refused later. */
    private Release convertConfiguredRelease(
            List<Version> configuredVersions, Set<Version> knownVersions, List<LegacyVersion> legacyVersions)
            throws IOException, IncompatibleApplicationException {
        List<Candidate> configured = readCandidates(configuredVersions);
        List<Candidate> candidates = readCandidates(Stream.concat(configuredVersions.stream(), knownVersions.stream())
                .toList());
        // It must read all rows, and should offer all that any node has offered.
        Candidate selected = Collections.min(
                candidates,
                Comparator.<Candidate>comparingLong(candidate -> countConflicts(candidates, candidate))
                        .thenComparing(candidate -> !configured.contains(candidate))
                        .thenComparingLong(candidate -> countRemovals(configured, candidate))
                        .thenComparingInt(
                                candidate -> -Collections.frequency(configuredVersions, candidate.version())));
        List<Candidate> predecessors = candidates.stream()
                .filter(candidate -> countConflicts(List.of(candidate), selected) == 0)
                .toList();
        ApplicationHistory history = new ApplicationHistory(
                predecessors.stream().map(Candidate::schema).distinct().toList(),
                predecessors.stream()
                        .flatMap(candidate ->
                                Stream.ofNullable(candidate.version().jar()))
                        .map(ApplicationDescriptor::identifyJar)
                        .distinct()
                        .toList());
        ApplicationDescriptor application =
                describeApplication(selected.version().jar(), selected.schema());
        String problems = history.describeProblems(selected.schema(), application.schema(), true);
        if (!problems.isEmpty()) {
            throw new IncompatibleApplicationException(application, problems);
        }
        List<Schema> schemas =
                RemovedFunctionHomes.appendHomes(history.schemas(), application.schema(), legacyVersions, parts);
        return new ApplicationHistory(schemas, history.configuredIds())
                .createRelease(0, application, Origin.CONFIGURATION, uploader);
    }

    /** Counts those of others whose data candidate would misread. */
    private static long countConflicts(List<Candidate> others, Candidate candidate) {
        Schema schema = candidate.schema();
        return others.stream()
                .filter(other -> !SchemaComparison.findProblems(List.of(other.schema(), schema), schema, schema, true)
                        .isEmpty())
                .count();
    }

    /** Counts those of others that candidate could not replace without --allow-removals. */
    private static long countRemovals(List<Candidate> others, Candidate candidate) {
        return others.stream()
                .map(Candidate::schema)
                .filter(other -> !SchemaComparison.findProblems(List.of(other), other, candidate.schema(), false)
                        .isEmpty())
                .count();
    }

    private List<Candidate> readCandidates(List<Version> versions) throws IOException {
        List<Candidate> candidates = new ArrayList<>();
        for (Version version : new LinkedHashSet<>(versions)) {
            if (version.schema() != null) {
                candidates.add(new Candidate(
                        version,
                        Documents.readBlob(version.schema(), Schema.class, parts)
                                .removeHomes()));
            }
        }
        return candidates;
    }

    /** Stored schemas lack the home rules. A jar that no longer loads keeps storedSchema, so that a deploy can replace it. */
    private ApplicationDescriptor describeApplication(@Nullable Blob jar, Schema storedSchema) throws IOException {
        try {
            return ApplicationDescriptor.describeApplication(jar, loadSchema(jar, parts));
        } catch (ConfigurationException _) {
            return ApplicationDescriptor.describeApplication(jar, storedSchema);
        }
    }

    /** Returns the schema, with homes, of jar or of the bundled application. Throws ConfigurationException if it does not load. */
    static Schema loadSchema(@Nullable Blob jar, Blob.PartReader parts) throws IOException {
        LoadedApplication loaded =
                jar == null ? LoadedApplication.loadFile(null) : LoadedApplication.loadJar(jar.readContent(parts), 0);
        return loaded.catalog().getSchema().replaceKeyConstants(List.of(), false);
    }
}
