package io.hotshard.cluster.deployment;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of the application.
 *
 * @param version 0 for the cluster's first application, and greater for each later one
 * @param applicationId see {@link ApplicationDescriptor}
 * @param jar null for the bundled application
 * @param history the {@link ApplicationHistory} up to and including this release
 * @param schemaIndex the index of this release's schema in history
 * @param schemaCount the number of schemas in history
 */
public record Release(
        long version,
        String applicationId,
        @Nullable Blob jar,
        Origin origin,
        Blob history,
        int schemaIndex,
        int schemaCount) {
    public enum Origin {
        /** The application of init, a node's replaced jar, or the bundled application. */
        CONFIGURATION,
        /**
         * The deploy or restore command. From then on, the nodes' configured jars are ignored. After a rollback to the
         * bundled application, a later bundled one inherits this origin.
         */
        COMMAND
    }

    /** Returns whether a node's configuration can have an application with this origin and jar, and propose its successor. */
    static boolean isConfigurable(Origin origin, @Nullable Blob jar) {
        return origin == Origin.CONFIGURATION || jar == null;
    }

    public ApplicationHistory readHistory(Blob.PartReader reader) throws IOException {
        return Documents.readBlob(history, ApplicationHistory.class, reader);
    }

    List<Blob> listBlobs() {
        return jar == null ? List.of(history) : List.of(history, jar);
    }
}
