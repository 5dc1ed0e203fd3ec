package io.hotshard.server.legacy;

import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.Schema.FunctionSchema;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers the home rules of the writes that a deploy of an earlier release has removed or made internal. A cancellation needs
 * a rule in the history, which binds every later version that declares the function again.
 */
final class RemovedFunctionHomes {
    private static final Logger LOGGER = LoggerFactory.getLogger(RemovedFunctionHomes.class);

    private RemovedFunctionHomes() {}

    /**
     * Returns history, which has no homes, followed by schemas with the homes of only the writes that running lacks. A write
     * gets a home only if all of versions that declare it agree, because their order is unknown.
     */
    static List<Schema> appendHomes(
            List<Schema> history, Schema running, List<LegacyVersion> versions, Blob.PartReader parts) {
        Set<String> removedNames = history.stream()
                .flatMap(RemovedFunctionHomes::listWriteNames)
                .collect(Collectors.toCollection(HashSet::new));
        running.functions().stream()
                .filter(function -> !function.internal())
                .forEach(function -> removedNames.remove(function.name()));
        if (removedNames.isEmpty()) {
            return history;
        }
        List<Schema> retainedSchemas = loadSchemas(versions, parts);
        removedNames.removeIf(name -> countDistinctHomes(retainedSchemas, name) != 1);
        List<Schema> schemas = new ArrayList<>(history);
        for (Schema schema : retainedSchemas) {
            if (!history.contains(schema.removeHomes())) {
                continue;
            }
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

    private static long countDistinctHomes(List<Schema> schemas, String functionName) {
        return schemas.stream()
                .flatMap(schema -> schema.functions().stream())
                .filter(function -> function.name().equals(functionName) && !function.internal())
                .map(FunctionSchema::home)
                .distinct()
                .count();
    }

    /** Returns an empty list if any jar is missing or does not load, since that one can declare other homes. */
    private static List<Schema> loadSchemas(List<LegacyVersion> versions, Blob.PartReader parts) {
        List<Schema> schemas = new ArrayList<>();
        for (LegacyVersion version : versions) {
            List<String> digests = version.jarPartDigests();
            try {
                schemas.add(DeploymentConverter.loadSchema(digests.isEmpty() ? null : new Blob(digests), parts));
            } catch (IOException | ConfigurationException e) {
                LOGGER.warn("Cannot read the home rules of the jar with partDigests={}: {}", digests, e.toString());
                return List.of();
            }
        }
        return schemas;
    }
}
