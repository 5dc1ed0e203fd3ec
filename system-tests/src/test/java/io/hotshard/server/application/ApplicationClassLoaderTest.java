package io.hotshard.server.application;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.ticketing.Functions;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The class library.Probe of a jar must observe the same in an execution as under the JDK's class loader. */
final class ApplicationClassLoaderTest {
    @TempDir
    private Path directory;

    private Path jarFile;

    @BeforeEach
    void buildJar() throws IOException {
        jarFile = directory.resolve("probe.jar");
        writeEntry("META-INF/MANIFEST.MF", "Multi-Release: true\nImplementation-Version: 7.1\n");
        writeEntry("META-INF/services/io.hotshard.api.Application", "library.Probe\n");
        writeEntry("META-INF/services/java.util.concurrent.Callable", "library.Probe\n");
        for (String name : new String[] {"fee", "META-INF/fee"}) {
            writeEntry(name, "base");
            writeEntry("META-INF/versions/21/" + name, "versioned");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            java.util.ServiceLoader.load(Callable.class, loader).stream().count()               | 1
            INITIALIZING_LOADER == loader                                                       | true
            Class.forName("library.Probe", true, loader) == getClass()                          | true
            new String(loader.getResourceAsStream("fee").readAllBytes())                        | versioned
            loader.getResource("META-INF/fee")                                                  | base
            loader.getResource("META-INF/MANIFEST.MF")                                          | Multi-Release: true
            loader.getResources("META-INF/MANIFEST.MF").nextElement()                           | Multi-Release: true
            getClass().getPackage().getImplementationVersion()                                  | 7.1
            """)
    void findsContentOfJar(String expression, String expected) throws Exception {
        writeProbe("", "return " + expression + ";");

        assertEquals(expected, callOnClassPath());
        assertEquals(expected, callInExecution(readNewJar()));
    }

    @ParameterizedTest
    @CsvSource({"Multi-Release: true, 21", "multi-release: TRUE, 21", "Multi-Release: false, 0", "Created-By: a, 0"})
    void selectsLatestSupportedClass(String attribute, String expected) throws Exception {
        writeEntry("META-INF/MANIFEST.MF", attribute + "\n");
        writeProbe("", "return 0;");
        for (int release : new int[] {9, 21, 999}) {
            writeProbe("META-INF/versions/" + release + "/", "return " + release + ";");
        }

        assertEquals(expected, callOnClassPath());
        assertEquals(expected, callInExecution(readNewJar()));
    }

    @Test
    void refusesForbiddenReferenceOfVersionedClassUnlessJarWasStored() throws Exception {
        writeProbe("", "return 0;");
        writeProbe("META-INF/versions/21/", "return new Thread();");

        var error = assertThrows(ConfigurationException.class, () -> callInExecution(readNewJar()));
        assertTrue(error.getMessage().contains("must not use threads"), error.getMessage());
        assertEquals("0", callInExecution(Files.readAllBytes(jarFile)));
    }

    @Test
    void stopsLoopOfVersionedClass() throws IOException {
        writeProbe("", "return 0;");
        writeProbe("META-INF/versions/21/", "while (true) {}");

        assertThrows(ResourceLimitError.class, () -> callInExecution(readNewJar()));
    }

    @Test
    void marksJarOnceAndKeepsItValid() throws Exception {
        writeProbe("", "return 0;");
        byte[] jar = readNewJar();
        Files.write(jarFile, jar);

        assertSame(jar, MultiReleaseJars.enableVersions(jar));
        assertEquals("0", callOnClassPath());
    }

    private byte[] readNewJar() throws IOException {
        return MultiReleaseJars.enableVersions(Files.readAllBytes(jarFile));
    }

    private static String callInExecution(byte[] jar) throws Exception {
        ClassLoader serverLoader = Thread.currentThread().getContextClassLoader();
        LoadedApplication loaded = LoadedApplication.loadJar(jar, 0);
        Catalog catalog = loaded.catalog();
        catalog.getMonitor().beginExecution(Functions.GET_WALLET, Phase.BODY);
        try {
            return formatObservation(((Callable<?>) loaded.application()).call());
        } finally {
            catalog.getMonitor().endExecution();
            assertSame(serverLoader, Thread.currentThread().getContextClassLoader());
        }
    }

    private String callOnClassPath() throws Exception {
        ClassLoader testLoader = Thread.currentThread().getContextClassLoader();
        URL api = Application.class.getProtectionDomain().getCodeSource().getLocation();
        try (var loader = new URLClassLoader(new URL[] {jarFile.toUri().toURL(), api}, null)) {
            Thread.currentThread().setContextClassLoader(loader);
            return formatObservation(((Callable<?>)
                            loader.loadClass("library.Probe").getConstructor().newInstance())
                    .call());
        } finally {
            Thread.currentThread().setContextClassLoader(testLoader);
        }
    }

    /** Returns the first line of a resource. Application code must not open a URL. */
    private static String formatObservation(Object observation) throws IOException {
        if (!(observation instanceof URL url)) {
            return String.valueOf(observation);
        }
        try (var input = url.openStream()) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .findFirst()
                    .orElseThrow();
        }
    }

    private void writeProbe(String entryPrefix, String statements) throws IOException {
        Path source = Files.writeString(directory.resolve("Probe.java"), """
                package library;
                import io.hotshard.api.*;
                import java.util.List;
                import java.util.concurrent.Callable;
                public final class Probe implements Application, Callable<Object> {
                    static final ClassLoader INITIALIZING_LOADER = Thread.currentThread().getContextClassLoader();
                    public List<Table<?>> getTables() { return List.of(); }
                    public List<TransactionFunction<?, ?>> getFunctions() { return List.of(); }
                    public Object call() throws Exception {
                        ClassLoader loader = Thread.currentThread().getContextClassLoader();
                        %s
                    }
                }""".formatted(statements));
        assertEquals(
                0,
                ToolProvider.findFirst("javac")
                        .orElseThrow()
                        .run(System.out, System.err, "-proc:none", source.toString()));
        writeEntry(entryPrefix + "library/Probe.class", Files.readAllBytes(directory.resolve("Probe.class")));
    }

    private void writeEntry(String name, String text) throws IOException {
        writeEntry(name, text.getBytes(StandardCharsets.UTF_8));
    }

    private void writeEntry(String name, byte[] content) throws IOException {
        try (FileSystem jar = FileSystems.newFileSystem(jarFile, Map.of("create", true))) {
            Path entry = jar.getPath("/", name);
            Files.createDirectories(entry.getParent());
            Files.write(entry, content);
        }
    }
}
