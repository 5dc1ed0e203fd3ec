package io.hotshard.server.legacy;

import io.hotshard.api.schema.Schema;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Documents;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Format versions 1 and 2 of the {@link Deployment}, in which a release without a jar meant each node's configured
 * application.
 *
 * @param schemaHistory null before the first deploy
 * @param retainedVersions the {@link RetainedVersions}; null in format version 1
 */
record LegacyDeployment(
        int formatVersion,
        long revision,
        @Nullable Blob schemaHistory,
        LegacyRelease staged,
        LegacyRelease engines,
        LegacyRelease frontEnds,
        @Nullable Blob retainedVersions) {
    private static final LegacyRelease CONFIGURED = new LegacyRelease(0, null, 0);

    static final LegacyDeployment INITIAL = new LegacyDeployment(1, 0, null, CONFIGURED, CONFIGURED, CONFIGURED, null);

    record LegacyRelease(long version, @Nullable Blob jar, int schemaIndex) {}

    record SchemaHistory(List<Schema> schemas) {}

    List<Schema> readSchemas(Blob.PartReader reader) throws IOException {
        return schemaHistory == null
                ? List.of()
                : Documents.readBlob(schemaHistory, SchemaHistory.class, reader).schemas();
    }
}
