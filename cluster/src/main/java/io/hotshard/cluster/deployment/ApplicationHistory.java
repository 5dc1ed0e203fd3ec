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
 */
public record ApplicationHistory(List<Schema> schemas, List<String> configuredIds) {
    public static final ApplicationHistory EMPTY = new ApplicationHistory(List.of(), List.of());

    private static final int MAX_REPORTED_PROBLEMS = 20;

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
                origin == Origin.CONFIGURATION ? appendAbsent(configuredIds, List.of(application.id())) : List.of());
        return new Release(
                version,
                application.id(),
                application.jar(),
                origin,
                Documents.writeBlob(next, writer),
                next.schemas.indexOf(application.schema()));
    }

    ApplicationHistory addConfiguredIds(List<String> applicationIds) {
        return new ApplicationHistory(schemas, appendAbsent(configuredIds, applicationIds));
    }

    private static <T> List<T> appendAbsent(List<T> elements, List<T> newElements) {
        return Stream.concat(elements.stream(), newElements.stream()).distinct().toList();
    }
}
