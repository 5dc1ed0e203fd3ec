package io.hotshard.server.node;

import io.hotshard.protocol.ClusterVersions;
import io.hotshard.server.ReleaseName;

/** This release is too old or too new for the node's data or its cluster, so a restart cannot help. */
public final class IncompatibleReleaseException extends RuntimeException {
    IncompatibleReleaseException(String message) {
        super(message);
    }

    /** Throws unless this release supports version. sourceName names what has that version. */
    static void checkVersion(String sourceName, int version) {
        ClusterVersions supported = ClusterVersions.SUPPORTED;
        if (!supported.supportsVersion(version)) {
            throw new IncompatibleReleaseException(sourceName + " has cluster version " + version + ", but release "
                    + ReleaseName.CURRENT + " supports " + supported.formatRange() + "; "
                    + (version > supported.latest()
                            ? "install a later release, because a finalized upgrade cannot be rolled back"
                            : "run a release that supports it on all nodes, and then 'hotshard upgrade finalize'"));
        }
    }
}
