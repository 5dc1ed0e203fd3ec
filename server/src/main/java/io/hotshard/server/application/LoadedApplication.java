package io.hotshard.server.application;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** An application that is ready to run. The factory methods throw ConfigurationException for one that is not. */
public record LoadedApplication(Application application, Catalog catalog) {
    private static final int MAX_JAR_BYTES = 16 << 20;
    private static final String SERVICE_FILE_NAME = "META-INF/services/" + Application.class.getName();

    /** Loads version 0 from jarFile, or the bundled application if jarFile is null. */
    public static LoadedApplication loadFile(@Nullable Path jarFile) throws IOException {
        if (jarFile != null) {
            return loadJar(readJar(jarFile), 0);
        }
        Application application = ServiceLoader.load(Application.class)
                .findFirst()
                .orElseThrow(() -> new ConfigurationException("the class path provides no application; give a jar"));
        return new LoadedApplication(application, new Catalog(application, 0, FunctionMonitor.NONE));
    }

    /** Returns the bytes that a cluster stores for jarFile. */
    public static byte[] readJar(Path jarFile) throws IOException {
        return MultiReleaseJars.enableVersions(readUnmarkedJar(jarFile));
    }

    /** Returns the bytes that earlier releases stored for jarFile. See {@link MultiReleaseJars}. */
    public static byte[] readUnmarkedJar(Path jarFile) throws IOException {
        if (!Files.isRegularFile(jarFile)) {
            throw new ConfigurationException("application jar " + jarFile + " does not exist; correct the path");
        }
        if (Files.size(jarFile) > MAX_JAR_BYTES) {
            throw new ConfigurationException("application jar " + jarFile + " exceeds " + MAX_JAR_BYTES + " bytes");
        }
        return Files.readAllBytes(jarFile);
    }

    /** Checks, instruments and initializes the application of jar. */
    public static LoadedApplication loadJar(byte[] jar, long version) throws IOException {
        return loadEntries(JarEntries.readEntries(jar), version);
    }

    /** Refuses a jar if neither it nor the server has a class that is reachable from its application. */
    public static void checkLibraries(byte[] jar) throws IOException {
        Map<String, byte[]> entriesByName = JarEntries.readEntries(jar);
        LibraryChecker.checkReachableClasses(entriesByName, findApplicationClassName(entriesByName));
    }

    private static LoadedApplication loadEntries(Map<String, byte[]> entriesByName, long version) {
        String className = findApplicationClassName(entriesByName);
        ApplicationClassLoader loader = new ApplicationClassLoader(entriesByName, className);
        return ExecutionGuard.runInitialization(loader, () -> {
            try {
                // An initializer that the limits of a call interrupted would leave its class unusable.
                for (String name : loader.getReachableClassNames()) {
                    initializeClass(name, loader, name.equals(className));
                }
                Application application = loader.loadClass(className)
                        .asSubclass(Application.class)
                        .getConstructor()
                        .newInstance();
                return new LoadedApplication(
                        application,
                        new Catalog(application, version, new ExecutionGuard(version, entriesByName, loader)));
            } catch (ReflectiveOperationException | RuntimeException | Error e) {
                Throwable cause = e.getCause() == null ? e : e.getCause();
                var failure = new ConfigurationException("application " + className + " failed to load: " + cause);
                // As a cause, an OutOfMemoryError would halt the node, although only this class loader is affected.
                failure.addSuppressed(e);
                throw failure;
            }
        });
    }

    /** A class that needs a missing one fails when a call uses it, as on any JVM. {@link #checkLibraries} reports it. */
    private static void initializeClass(String name, ClassLoader loader, boolean isRequired)
            throws ClassNotFoundException {
        try {
            Class.forName(name, true, loader);
        } catch (NoClassDefFoundError e) {
            if (isRequired) {
                throw e;
            }
        }
    }

    /** ServiceLoader would need the jar as a file, and would also find the bundled application. */
    private static String findApplicationClassName(Map<String, byte[]> entriesByName) {
        List<String> classNames = new String(
                        entriesByName.getOrDefault(SERVICE_FILE_NAME, new byte[0]), StandardCharsets.UTF_8)
                .lines()
                .map(line -> line.replaceFirst("#.*", "").strip())
                .filter(line -> !line.isEmpty())
                .toList();
        if (classNames.size() != 1) {
            throw new ConfigurationException("the jar provides " + classNames.size()
                    + " applications; name exactly one in " + SERVICE_FILE_NAME);
        }
        return classNames.getFirst();
    }
}
