package io.hotshard.cluster.deployment;

import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaComparison;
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

    /** Returns a release of application that follows this history, and passes its new history to writer. */
    public Release createRelease(long version, ApplicationDescriptor application, Origin origin, Blob.PartWriter writer)
            throws IOException {
        ApplicationHistory next = new ApplicationHistory(
                appendAbsent(schemas, List.of(application.schema())),
                origin == Origin.CONFIGURATION ? appendAbsent(configuredIds, List.of(application.id())) : List.of(),
                firstVersion);
        return new Release(
                version,
                application.id(),
                application.jar(),
                origin,
                Documents.writeBlob(next, writer),
                next.schemas.indexOf(application.schema()));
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

    /** Like {@link #describeProblems}, for the schemas of activatedHistory that this history lacks. */
    String describeConflicts(ApplicationHistory activatedHistory, Schema candidate) {
        List<Schema> lostSchemas = mergeSchemas(activatedHistory).schemas.stream()
                .filter(schema -> !schemas.contains(schema))
                .toList();
        return lostSchemas.isEmpty()
                ? ""
                : new ApplicationHistory(lostSchemas, List.of()).describeProblems(candidate, candidate, true);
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
                && !merged.createRelease(running.version(), candidate, running.origin(), _ -> {})
                        .history()
                        .equals(running.history())) {
            throw new IOException(
                    "only " + activatedHistories.size() + " of " + nodeCount
                            + " nodes answered, and none has the schemas of version " + running.version()
                            + "; deploy that version's jar, or start the other nodes, with empty data directories if necessary");
        }
        return merged;
    }

    private static <T> List<T> appendAbsent(List<T> elements, List<T> newElements) {
        return Stream.concat(elements.stream(), newElements.stream()).distinct().toList();
    }
}
