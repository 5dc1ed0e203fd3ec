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
    /** How certain it is that configured has run, in ascending order. */
    enum Evidence {
        /** The node is new, was emptied, or has only run deployed jars. */
        NONE,
        /** The node has data of layout 1, which recorded no configured application. */
        DATA,
        HISTORY
    }

    /** Returns the ID of the jar with which the node last ran, if that is known. */
    public @Nullable String findConfiguredId() {
        Blob jar = configured.jar();
        return evidence == Evidence.HISTORY && jar != null ? ApplicationDescriptor.identifyJar(jar) : null;
    }
}
