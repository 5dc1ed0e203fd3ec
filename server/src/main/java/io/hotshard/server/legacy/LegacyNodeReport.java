package io.hotshard.server.legacy;

import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.server.legacy.VersionHistory.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the files of an earlier release tell about the applications that one node has run.
 *
 * @param configured the node's last configured application if evidence is HISTORY, and otherwise its present one
 * @param reopenedVersions have run again since the deployment closed them
 */
public record LegacyNodeReport(
        Evidence evidence, Version configured, List<VersionHistory.Entry> history, List<Version> reopenedVersions) {
    private static final String EARLIER_BUNDLED_ID = "bundled";

    /** How certain it is that configured has run, in ascending order. */
    enum Evidence {
        /** The node is new, was emptied, or has only run deployed jars. */
        NONE,
        /** The node has data of layout 1, which recorded no configured application. */
        DATA,
        HISTORY
    }

    /**
     * Returns the ID of the application with which the node last ran, if that is known. The conversion installs this
     * release's bundled application, so that counts as unchanged.
     */
    public @Nullable String findConfiguredId(ApplicationDescriptor present) {
        if (evidence != Evidence.HISTORY) {
            return null;
        }
        Blob jar = configured.jar();
        if (jar != null) {
            return ApplicationDescriptor.identifyJar(jar);
        }
        return present.jar() == null ? present.id() : EARLIER_BUNDLED_ID;
    }
}
