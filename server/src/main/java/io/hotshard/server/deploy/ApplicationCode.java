package io.hotshard.server.deploy;

import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.server.application.LoadedApplication;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A loaded application with the jar that it came from. */
public final class ApplicationCode {
    final LoadedApplication application;

    /** Null for the bundled application. */
    final byte @Nullable [] jar;

    private ApplicationCode(LoadedApplication application, byte @Nullable [] jar) {
        this.application = application;
        this.jar = jar;
    }

    /** Loads version 0 from jarFile, or the bundled application if jarFile is null. */
    public static ApplicationCode loadFile(@Nullable Path jarFile) throws IOException {
        return jarFile == null
                ? new ApplicationCode(LoadedApplication.loadFile(null), null)
                : loadJar(LoadedApplication.readJar(jarFile));
    }

    public static ApplicationCode loadJar(byte[] jar) throws IOException {
        return new ApplicationCode(LoadedApplication.loadJar(jar, 0), jar);
    }

    /** Passes the jar's parts to writer. */
    public ApplicationDescriptor describeApplication(Blob.PartWriter writer) throws IOException {
        return ApplicationDescriptor.describeApplication(
                jar == null ? null : Blob.writeContent(jar, writer),
                application.catalog().getSchema());
    }
}
