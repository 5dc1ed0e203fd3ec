package io.hotshard.server.legacy;

import io.hotshard.api.Catalog;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.api.schema.Schema.FunctionSchema;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The document that {@link Deployment#legacyVersions} names. A jar that is retained only for its byte[] homes has a pair of
 * equal entries, because release 0.4.0 refuses a further field, but keeps such a pair in its documents and backups.
 */
public record LegacyVersions(List<LegacyVersion> versions) {
    private static final Logger LOGGER = LoggerFactory.getLogger(LegacyVersions.class);

    public static List<LegacyVersion> readVersions(Deployment deployment, Blob.PartReader reader) throws IOException {
        Blob blob = deployment.legacyVersions();
        return blob == null
                ? List.of()
                : Documents.readBlob(blob, LegacyVersions.class, reader).versions();
    }

    /** Returns null if versions is empty. */
    public static @Nullable Blob writeVersions(List<LegacyVersion> versions, Blob.PartWriter writer)
            throws IOException {
        return versions.isEmpty() ? null : Documents.writeBlob(new LegacyVersions(versions), writer);
    }

    /**
     * Returns the legacy versions with which current stages next. They include the running jar if it or that of next can change
     * a byte[] home in place. Such a result has no home record if it precedes cluster version 3, or if a Java client has sent
     * the changed bytes.
     */
    public static @Nullable Blob retainReplacedJar(
            Deployment current, Release next, Blob.PartReader reader, Blob.PartWriter writer) throws IOException {
        Release replaced = current.engines();
        Blob jar = replaced.jar();
        if (jar == null || jar.equals(next.jar()) || !mayChangeAnyArrayHome(replaced, next, reader)) {
            return current.legacyVersions();
        }
        List<LegacyVersion> versions = new ArrayList<>(readVersions(current, reader));
        versions.removeAll(versions.stream()
                .filter(version ->
                        version.jarPartDigests().equals(jar.partDigests()) && hasOnlyArrayHomes(version, versions))
                .toList());
        versions.addAll(Collections.nCopies(2, new LegacyVersion(jar.partDigests(), Long.MAX_VALUE, false)));
        return writeVersions(versions, writer);
    }

    /** Returns false if version has an unpaired entry in versions, and so has run under a release without home records. */
    static boolean hasOnlyArrayHomes(LegacyVersion version, List<LegacyVersion> versions) {
        return Collections.frequency(versions, version) % 2 == 0;
    }

    static boolean mayChangeArrayHome(Catalog catalog, String functionName) {
        FunctionSignature signature = catalog.findSignature(functionName);
        return signature != null && signature.mayChangeArrayHome();
    }

    private static boolean mayChangeAnyArrayHome(Release replaced, Release next, Blob.PartReader reader) {
        try {
            List<String> functionNames = replaced.readHistory(reader).schemas().stream()
                    .flatMap(schema -> schema.functions().stream())
                    .filter(function -> !function.readOnly()
                            && FunctionSignature.mergeDeclarations(null, List.of(function))
                                    .hasArrayHome())
                    .map(FunctionSchema::name)
                    .toList();
            for (Release release : List.of(replaced, next)) {
                if (!functionNames.isEmpty() && release.jar() != null) {
                    Catalog catalog = LoadedApplication.loadJar(release.jar().readContent(reader), 0)
                            .catalog();
                    if (functionNames.stream().anyMatch(name -> mayChangeArrayHome(catalog, name))) {
                        return true;
                    }
                }
            }
        } catch (IOException | ConfigurationException e) {
            // A deploy is the repair of a cluster that has lost its jar, and no node could run a lookup with that jar.
            LOGGER.warn(
                    "Cannot retain version={} for the retries of its requests: {}", replaced.version(), e.toString());
        }
        return false;
    }
}
