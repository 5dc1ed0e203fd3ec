package io.hotshard.server.legacy;

import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.Schema.FunctionSchema;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers the home rules of the writes that a deploy of an earlier release has removed. A cancellation needs a rule in the
 * history, which binds every later version that declares the function again.
 */
final class RemovedFunctionHomes {
    private static final Logger LOGGER = LoggerFactory.getLogger(RemovedFunctionHomes.class);

    private RemovedFunctionHomes() {}

    /**
     * Returns history, which has no homes, followed by schemas with the homes of only the writes that running lacks. Each is
     * from the newest of versions that declares it.
     */
    static List<Schema> appendHomes(
            List<Schema> history, Schema running, List<LegacyVersion> versions, Blob.PartReader parts) {
        Set<String> removedNames = history.stream()
                .flatMap(RemovedFunctionHomes::listWriteNames)
                .collect(Collectors.toCollection(HashSet::new));
        running.functions().forEach(function -> removedNames.remove(function.name()));
        if (removedNames.isEmpty()) {
            return history;
        }
        List<Schema> retainedSchemas = versions.stream()
                .flatMap(version -> loadSchema(version, parts))
                .filter(schema -> history.contains(schema.removeHomes()))
                .sorted(Comparator.comparingInt(schema -> -history.indexOf(schema.removeHomes())))
                .toList();
        List<Schema> schemas = new ArrayList<>(history);
        for (Schema schema : retainedSchemas) {
            Set<String> names =
                    listWriteNames(schema).filter(removedNames::contains).collect(Collectors.toSet());
            if (removedNames.removeAll(names)) {
                schemas.add(schema.removeHomesExcept(names));
            }
        }
        return schemas;
    }

    private static Stream<String> listWriteNames(Schema schema) {
        return schema.functions().stream()
                .filter(function -> !function.readOnly() && !function.internal())
                .map(FunctionSchema::name);
    }

    /** Returns no element if the jar is missing or does not load, which must not stop the upgrade. */
    private static Stream<Schema> loadSchema(LegacyVersion version, Blob.PartReader parts) {
        List<String> digests = version.jarPartDigests();
        try {
            return Stream.of(DeploymentConverter.loadSchema(digests.isEmpty() ? null : new Blob(digests), parts));
        } catch (IOException | ConfigurationException e) {
            LOGGER.warn("Cannot read the home rules of the jar with partDigests={}: {}", digests, e.toString());
            return Stream.empty();
        }
    }
}
