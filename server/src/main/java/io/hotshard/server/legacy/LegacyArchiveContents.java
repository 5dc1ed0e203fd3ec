package io.hotshard.server.legacy;

import io.hotshard.api.schema.Schema;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.server.legacy.VersionHistory.Version;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Format versions 1 and 2 of a backup's application.json.
 *
 * @param jar null for the bundled application
 * @param retained null in format version 1
 */
public record LegacyArchiveContents(
        int formatVersion,
        @Nullable Blob jar,
        List<Schema> schemas,
        int schemaIndex,
        List<VersionHistory.Entry> versions,
        @Nullable RetainedVersions retained) {
    public List<LegacyVersion> listLegacyVersions() {
        return Objects.requireNonNullElse(retained, RetainedVersions.EMPTY)
                .listLegacyVersions(
                        versions.stream().map(VersionHistory.Entry::version).toList(), List.of(new Version(jar, null)));
    }
}
