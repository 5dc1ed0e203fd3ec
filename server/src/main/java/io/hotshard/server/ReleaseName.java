package io.hotshard.server;

import java.util.Objects;

/** The version of this release, such as 0.4.0. */
public final class ReleaseName {
    public static final String CURRENT =
            Objects.requireNonNullElse(ReleaseName.class.getPackage().getImplementationVersion(), "unpackaged");

    private ReleaseName() {}
}
