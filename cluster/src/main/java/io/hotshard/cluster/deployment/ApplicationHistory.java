package io.hotshard.cluster.deployment;

import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaComparison;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.cluster.deployment.Release.Origin;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What has run on a cluster's data.
 *
 * @param schemas distinct, oldest first
 * @param configuredIds the IDs of the applications that came from a node's configuration
 * @param firstVersion the version of the last restore, which discards the preceding history, or 0
 */
public record ApplicationHistory(List<Schema> schemas, List<String> configuredIds, long firstVersion) {
    public static final ApplicationHistory EMPTY = new ApplicationHistory(List.of(), List.of());

    private static final int MAX_REPORTED_PROBLEMS = 20;

    public ApplicationHistory(List<Schema> schemas, List<String> configuredIds) {
        this(schemas, configuredIds, 0);
    }

    /** Returns one indented line for each problem, after a line break, or nothing if candidate can replace active. */
    public String describeProblems(Schema active, Schema candidate, boolean allowRemovals) {
        return SchemaComparison.findProblems(schemas, active, candidate, allowRemovals).stream()
                .limit(MAX_REPORTED_PROBLEMS)
                .map(problem -> "\n  " + problem)
                .collect(Collectors.joining());
    }

    /** Returns application with the schema that follows this history. Shards can have one that the directory has lost. */
    public ApplicationDescriptor adaptApplication(
            ApplicationDescriptor application, SchemaLineage shardLineage, boolean isVersion3Active) {
        ApplicationDescriptor computed = application.replaceKeyConstants(schemas, false);
        return isInLineage(computed.schema(), shardLineage)
                ? computed
                : application.replaceKeyConstants(schemas, isVersion3Active);
    }

    /** Returns a release of application that follows this history, and passes its new history to writer. */
    public Release createRelease(long version, ApplicationDescriptor application, Origin origin, Blob.PartWriter writer)
            throws IOException {
        ApplicationHistory next = new ApplicationHistory(
                appendAbsent(schemas, List.of(application.schema())),
                Release.isConfigurable(origin, application.jar())
                        ? appendAbsent(configuredIds, List.of(application.id()))
                        : List.of(),
                firstVersion);
        return new Release(
                version,
                application.id(),
                application.jar(),
                origin,
                Documents.writeBlob(next, writer),
                next.schemas.indexOf(application.schema()),
                next.schemas.size());
    }

    ApplicationHistory addConfiguredIds(List<String> applicationIds) {
        return new ApplicationHistory(schemas, appendAbsent(configuredIds, applicationIds), firstVersion);
    }

    /** Returns the schemas of both histories, without those that a restore has discarded. */
    ApplicationHistory mergeSchemas(ApplicationHistory other) {
        long maxFirstVersion = Math.max(firstVersion, other.firstVersion);
        return new ApplicationHistory(
                Stream.of(this, other)
                        .filter(history -> history.firstVersion == maxFirstVersion)
                        .flatMap(history -> history.schemas.stream())
                        .distinct()
                        .toList(),
                List.of(),
                maxFirstVersion);
    }

    /** Returns the lineage of the release that has this history and version. */
    public SchemaLineage computeLineage(long version) {
        return new SchemaLineage(
                firstVersion,
                version,
                schemas.stream().map(Documents::computeStableDigest).toList(),
                SchemaLineage.listOriginalKeyTableIds(schemas));
    }

    /**
     * Adds the schemas of shardLineage that the directory has lost, as far as activatedHistories or candidate have them.
     * Throws if some remain unknown and candidate is none of them, since no shard that has them would run it.
     */
    public ApplicationHistory addLostSchemas(
            SchemaLineage shardLineage, List<ApplicationHistory> activatedHistories, Schema candidate)
            throws IOException {
        List<Schema> knownSchemas = appendAbsent(
                schemas,
                activatedHistories.stream()
                        .flatMap(history -> history.schemas.stream())
                        .filter(schema -> isInLineage(schema, shardLineage))
                        .toList());
        boolean isCandidateLost = !knownSchemas.contains(candidate) && isInLineage(candidate, shardLineage);
        ApplicationHistory history = new ApplicationHistory(
                isCandidateLost ? appendAbsent(knownSchemas, List.of(candidate)) : knownSchemas,
                configuredIds,
                Math.max(firstVersion, shardLineage.firstVersion()));
        if (!isCandidateLost && !history.includesSchemasOf(shardLineage)) {
            throw new IOException(
                    "shards have rows of a deploy that the directory has lost, and no node that answered has its"
                            + " schema; start the other nodes, or deploy that deploy's jar first");
        }
        return history;
    }

    public boolean includesSchemasOf(SchemaLineage shardLineage) {
        return computeLineage(0).includesSchemasOf(shardLineage);
    }

    private static boolean isInLineage(Schema schema, SchemaLineage lineage) {
        return lineage.schemaDigests().contains(Documents.computeStableDigest(schema));
    }

    /**
     * Returns a replacement for the history of running, which no node serves. It omits no schema that a node has run,
     * because either its digest is the original's, or activatedHistories are those of all nodeCount nodes.
     */
    public static ApplicationHistory rebuildHistory(
            Release running,
            ApplicationDescriptor candidate,
            List<ApplicationHistory> activatedHistories,
            int nodeCount)
            throws IOException {
        ApplicationHistory merged = activatedHistories.stream().reduce(EMPTY, ApplicationHistory::mergeSchemas);
        if (activatedHistories.size() < nodeCount
                && !merged.yieldsHistoryOf(running, candidate.replaceKeyConstants(merged.schemas, false))
                && !merged.yieldsHistoryOf(running, candidate.replaceKeyConstants(merged.schemas, true))) {
            throw new IOException(
                    "only " + activatedHistories.size() + " of " + nodeCount
                            + " nodes answered, and none has the schemas of version " + running.version()
                            + "; deploy that version's jar, or start the other nodes, with empty data directories if necessary");
        }
        return merged;
    }

    private boolean yieldsHistoryOf(Release running, ApplicationDescriptor candidate) throws IOException {
        return createRelease(running.version(), candidate, running.origin(), _ -> {})
                .history()
                .equals(running.history());
    }

    private static <T> List<T> appendAbsent(List<T> elements, List<T> newElements) {
        return Stream.concat(elements.stream(), newElements.stream()).distinct().toList();
    }
}
