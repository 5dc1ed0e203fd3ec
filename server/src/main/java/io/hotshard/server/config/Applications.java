package io.hotshard.server.config;

import io.hotshard.api.Application;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Enumeration;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Application} that a jar provides. */
public final class Applications {
    private Applications() {}

    /** Loads the one application of jarFile, or of the class path if jarFile is null. */
    public static Application loadApplication(@Nullable Path jarFile) throws IOException {
        if (jarFile != null && !Files.isRegularFile(jarFile)) {
            throw new ConfigurationException("application jar " + jarFile + " does not exist; correct the path");
        }
        String source = jarFile == null ? "the class path" : jarFile.toString();
        ClassLoader parent = Application.class.getClassLoader();
        ClassLoader loader = jarFile == null ? parent : new ApplicationClassLoader(jarFile, parent);
        try {
            List<ServiceLoader.Provider<Application>> providers =
                    ServiceLoader.load(Application.class, loader).stream().toList();
            if (providers.size() != 1) {
                throw new ConfigurationException(source + " provides " + providers.size()
                        + " applications; name exactly one in META-INF/services/" + Application.class.getName());
            }
            return providers.getFirst().get();
        } catch (ServiceConfigurationError | LinkageError e) {
            Throwable cause = e.getCause() != null ? e.getCause() : e;
            throw new ConfigurationException("the application of " + source + " failed to load: " + cause, e);
        }
    }

    /** Enumerates only its own jar's resources, which hides the bundled application from ServiceLoader. */
    private static final class ApplicationClassLoader extends URLClassLoader {
        ApplicationClassLoader(Path jarFile, ClassLoader parent) throws IOException {
            super(new URL[] {jarFile.toUri().toURL()}, parent);
        }

        @Override
        public Enumeration<URL> getResources(String name) throws IOException {
            return findResources(name);
        }
    }
}
