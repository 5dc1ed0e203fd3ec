package io.hotshard.server.deploy;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.ApplicationHistory;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Holds the code of the deployment's releases. One thread at a time makes all calls. */
final class ReleaseLoader {
    record LoadedRelease(Release release, LoadedApplication application, ApplicationHistory history) {}

    private final ApplicationCode configured;
    private final ApplicationDescriptor configuredDescriptor;
    private final Blob.PartReader parts;
    private final Map<Release, LoadedRelease> loadedReleases = new HashMap<>();

    ReleaseLoader(ApplicationCode configured, ApplicationDescriptor configuredDescriptor, Blob.PartReader parts) {
        this.configured = configured;
        this.configuredDescriptor = configuredDescriptor;
        this.parts = parts;
    }

    LoadedRelease loadRelease(Release release) throws IOException {
        LoadedRelease loaded = loadedReleases.get(release);
        if (loaded == null) {
            ApplicationHistory history = release.readHistory(parts);
            try {
                loaded = new LoadedRelease(release, loadApplication(release), history);
            } catch (ConfigurationException e) {
                throw new IOException("version=" + release.version() + " cannot be loaded: " + e.getMessage(), e);
            }
            loadedReleases.put(release, loaded);
        }
        return loaded;
    }

    @Nullable
    LoadedRelease findRelease(Release release) {
        return loadedReleases.get(release);
    }

    void unloadOtherReleases(Deployment deployment) {
        loadedReleases.keySet().retainAll(deployment.listReleases());
    }

    private LoadedApplication loadApplication(Release release) throws IOException {
        if (release.version() == 0
                && release.applicationId().equals(configuredDescriptor.id())
                && Objects.equals(release.jar(), configuredDescriptor.jar())) {
            return configured.application;
        }
        if (release.jar() != null) {
            return LoadedApplication.loadJar(release.jar().readContent(parts), release.version());
        }
        // The bundled application runs from the class path, without the guards that a jar gets.
        Application bundled =
                (configured.jar == null ? configured.application : LoadedApplication.loadFile(null)).application();
        Catalog catalog = new Catalog(bundled, release.version(), FunctionMonitor.NONE);
        if (!ApplicationDescriptor.describeApplication(null, catalog.getSchema())
                .id()
                .equals(release.applicationId())) {
            throw new ConfigurationException("it is the bundled application of another release than this node's");
        }
        return new LoadedApplication(bundled, catalog);
    }
}
