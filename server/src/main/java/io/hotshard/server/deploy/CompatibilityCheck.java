package io.hotshard.server.deploy;

import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaComparison;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.deploy.VersionHistory.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether an application may run on a cluster's data, however it arrives.
 *
 * @param schemas every schema that has run, activeSchema included
 * @param runningVersions those whose clients must keep working. Retries of earlier ones rely on {@link HomeLookups}.
 */
record CompatibilityCheck(
        List<Schema> schemas, Schema activeSchema, List<Version> runningVersions, Blob.PartReader parts) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CompatibilityCheck.class);
    private static final int MAX_REPORTED_PROBLEMS = 20;

    /** Returns one indented line for each problem, after a line break, or nothing if candidate is compatible. */
    String describeProblems(ApplicationCode candidate, boolean allowRemovals) throws IOException {
        List<String> problems =
                SchemaComparison.findProblems(schemas, activeSchema, candidate.describeSchema(), allowRemovals);
        return (problems.isEmpty() ? findHomeChanges(candidate) : problems)
                .stream()
                        .distinct()
                        .limit(MAX_REPORTED_PROBLEMS)
                        .map(problem -> "\n  " + problem)
                        .collect(Collectors.joining());
    }

    private List<String> findHomeChanges(ApplicationCode candidate) throws IOException {
        List<String> problems = new ArrayList<>();
        for (Version version : runningVersions) {
            Blob jar = version.jar();
            try {
                ApplicationCode earlier =
                        jar == null ? ApplicationCode.loadFile(null) : ApplicationCode.loadJar(jar.readContent(parts));
                problems.addAll(HomeComparison.findProblems(earlier, candidate));
            } catch (ConfigurationException e) {
                // A refusal would leave no way to replace a jar that no longer loads.
                LOGGER.warn("Cannot compare home partitions with an earlier version: {}", e.getMessage());
            }
        }
        return problems;
    }
}
