package io.hotshard.server.legacy;

import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.protocol.legacy.LegacyVersion;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The document that {@link Deployment#legacyVersions} names. */
public record LegacyVersions(List<LegacyVersion> versions) {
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
}
