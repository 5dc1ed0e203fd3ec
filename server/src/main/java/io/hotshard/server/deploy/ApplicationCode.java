package io.hotshard.server.deploy;

import io.hotshard.api.schema.Schema;
import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.IncompatibleApplicationException;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.application.MultiReleaseJars;
import io.hotshard.server.config.ConfigurationException;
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

    /**
     * Loads jarFile as an earlier release did, without the versioned classes of a multi-release jar. If that fails, no
     * such release has run it, so it is loaded with them.
     */
    public static ApplicationCode loadUnmarkedFile(Path jarFile) throws IOException {
        byte[] jar = LoadedApplication.readUnmarkedJar(jarFile);
        try {
            return loadJar(jar);
        } catch (ConfigurationException e) {
            byte[] markedJar = MultiReleaseJars.enableVersions(jar);
            if (markedJar.length == jar.length) {
                throw e;
            }
            return loadJar(markedJar);
        }
    }

    /** Returns failure with a cause that tells a node's supervisor that no restart can load the configured jar. */
    public static ConfigurationException createRefusal(ConfigurationException failure) {
        String message = String.valueOf(failure.getMessage());
        return new ConfigurationException(message, new IncompatibleApplicationException(message));
    }

    /** Returns this configured application with the versioned classes of its jar. */
    ApplicationCode enableVersions() throws IOException {
        if (jar == null) {
            return this;
        }
        byte[] markedJar = MultiReleaseJars.enableVersions(jar);
        try {
            return markedJar.length == jar.length ? this : loadJar(markedJar);
        } catch (ConfigurationException e) {
            throw createRefusal(e);
        }
    }

    /** Passes the jar's parts to writer. The ID omits the multi-release marker, so it changes only with the user's file. */
    public ApplicationDescriptor describeApplication(Blob.PartWriter writer) throws IOException {
        Schema schema = application.catalog().getSchema();
        if (jar == null) {
            return ApplicationDescriptor.describeApplication(null, schema);
        }
        Blob unmarkedJar = Blob.writeContent(MultiReleaseJars.removeMarker(jar), _ -> {});
        return new ApplicationDescriptor(
                ApplicationDescriptor.identifyJar(unmarkedJar), Blob.writeContent(jar, writer), schema);
    }
}
