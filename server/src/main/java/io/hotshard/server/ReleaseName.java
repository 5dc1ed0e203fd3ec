package io.hotshard.server;

import io.hotshard.protocol.Frames;
import io.hotshard.server.node.DataDirectory;
import java.util.Objects;

/** Names this build. Two builds with one version can be incompatible, so the name includes their formats. */
public final class ReleaseName {
    public static final String CURRENT =
            Objects.requireNonNullElse(ReleaseName.class.getPackage().getImplementationVersion(), "unpackaged")
                    + "+protocol" + Frames.PROTOCOL_VERSION + ".layout" + DataDirectory.LAYOUT_VERSION;

    private ReleaseName() {}
}
