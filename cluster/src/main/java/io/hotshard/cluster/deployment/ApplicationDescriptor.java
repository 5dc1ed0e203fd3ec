package io.hotshard.cluster.deployment;

import io.hotshard.api.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a deploy must know of an application.
 *
 * @param id a digest of the jar, or of the bundled application's schema
 * @param jar null for the application that the installed release bundles
 */
public record ApplicationDescriptor(String id, @Nullable Blob jar, Schema schema) {
    public static ApplicationDescriptor describeApplication(@Nullable Blob jar, Schema schema) {
        return new ApplicationDescriptor(
                jar == null ? Blob.computeDigest(Documents.encodeJson(schema)) : identifyJar(jar), jar, schema);
    }

    /** See {@link Schema#replaceKeyConstants}. */
    public ApplicationDescriptor replaceKeyConstants(List<Schema> history, boolean allowsNewConstants) {
        return new ApplicationDescriptor(id, jar, schema.replaceKeyConstants(history, allowsNewConstants));
    }

    public static String identifyJar(Blob jar) {
        return Blob.computeDigest(Documents.encodeJson(jar));
    }
}
