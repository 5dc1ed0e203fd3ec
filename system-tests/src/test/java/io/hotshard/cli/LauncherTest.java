package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Setting;
import io.hotshard.server.config.Transport;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs bin/hotshard in the layout of a release, on the classes of this test. */
final class LauncherTest {
    /** As docs/operate/sizing.md states. FreedRowMemoryTest checks the effect. */
    private static final long TRIM_INTERVAL_MS = 5_000;

    @TempDir
    Path directory;

    @Test
    void writesJvmWarningsToTheErrorOutput() throws Exception {
        createRelease();
        // The JVM warns of a young generation that is larger than the heap.
        String output = runScript("""
                HOTSHARD_OPTS='-Xmx64m -Xmn128m' bin/hotshard --version >output 2>errors
                grep -q warning errors
                cat output
                """);
        assertTrue(output.matches("Hotshard \\S+ \\(cluster versions [0-9]+ to [0-9]+\\)\n"), output);
    }

    @Test
    void appliesLogOptionsOfOptionsFileAndEnvironment() throws Exception {
        createRelease();
        Files.writeString(directory.resolve("lib/server.jvm-options"), "-Xlog:gc:file=file.log\n");

        runScript("JAVA_TOOL_OPTIONS=-Xlog:gc:file=variable.log bin/hotshard server --help");

        assertTrue(Files.size(directory.resolve("file.log")) > 0);
        assertTrue(Files.size(directory.resolve("variable.log")) > 0);
    }

    @Test
    void startsServerThatTrimsNativeHeap() throws Exception {
        createRelease();
        Files.copy(
                Path.of("../server/src/main/resources/server.jvm-options"),
                directory.resolve("lib/server.jvm-options"));
        assertEquals(TRIM_INTERVAL_MS, readTrimIntervalMs("""
                HOTSHARD_SERVER_OPTS='-XX:-AlwaysPreTouch -XX:+PrintFlagsFinal --version' bin/hotshard server
                """));
    }

    @Test
    void startsLocalNodeThatTrimsNativeHeap() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(
                directory.resolve("cluster"),
                LocalClusterOptions.DEFAULT
                        .withNodeCount(1)
                        .withBasePort(LoopbackPorts.findFreeBasePort(1))
                        .withSetting(Setting.WARM_UP_MS, 0))) {
            // Repeats the node's command line up to its main class.
            assertEquals(TRIM_INTERVAL_MS, readTrimIntervalMs("""
                    sed -z '/^io.hotshard.cli.Main$/,$d' /proc/%d/cmdline >arguments
                    printf -- '-XX:+PrintFlagsFinal\\0--version\\0' >>arguments
                    xargs -0 env <arguments
                    """.formatted(
                            cluster.findProcess(0).orElseThrow().pid())));
        }
    }

    @Test
    void failsIfItsOutputCannotBeWritten() throws Exception {
        createRelease();
        try (TestCluster _ =
                new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            String output = runScript("""
                    export HOTSHARD_CLUSTER=cluster/cluster.json
                    bin/hotshard status --json >/dev/full || echo "status=$?"
                    bin/hotshard call depositFunds '{"fanId": 1, "amountCents": 1}' >/dev/full || echo "call=$?"
                    """);
            assertTrue(output.contains("status=1") && output.contains("call=1"), output);
            assertTrue(output.contains("--request-id"), output);
        }
    }

    @Test
    void usesUtf8ForArgumentsPathsAndOutputInAsciiLocale() throws Exception {
        createRelease();
        try (TestCluster _ =
                new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            String output = runScript("""
                    export LC_ALL=C
                    trap 'rm größe.json' EXIT
                    cp cluster/cluster.json größe.json
                    bin/hotshard call createEvent --cluster größe.json \\
                      '{"eventId": 1, "sections": [{"name": "Zürich 東京", "rowCount": 1, "seatsPerRow": 1, "priceCents": 1}]}'
                    bin/hotshard export sections --cluster größe.json
                    """);
            assertTrue(output.contains("Zürich 東京"), output);
        }
    }

    @Test
    void exportsOnlyRowsIfApplicationPrints() throws Exception {
        createRelease();
        Path jarFile = CounterJar.BASE
                .replaceCode(
                        "static Counter readCounter",
                        "static { System.out.println(\"initialized\"); } static Counter readCounter")
                .buildJar(directory);
        Files.copy(jarFile, directory.resolve("counters.jar"));
        try (TestCluster _ = new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of(), jarFile)
                .startAllNodes()) {
            String output = runScript("""
                    export HOTSHARD_CLUSTER=cluster/cluster.json
                    bin/hotshard export counters --application counters.jar >counters.jsonl
                    """);
            assertEquals("", Files.readString(directory.resolve("counters.jsonl")));
            assertTrue(output.contains("initialized"), output);
        }
    }

    /** script starts a JVM that prints its flags. */
    private long readTrimIntervalMs(String script) throws IOException, InterruptedException {
        String output = runScript(script);
        Matcher flag = Pattern.compile("TrimNativeHeapInterval += (\\d+)").matcher(output);
        assertTrue(flag.find(), output);
        return Long.parseLong(flag.group(1));
    }

    private void createRelease() throws IOException {
        for (String name : List.of("bin/hotshard", "scripts/find-jdk")) {
            Files.createDirectories(directory.resolve(name).getParent());
            Files.copy(Path.of("..", name), directory.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }
        String classPath = Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" "));
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
        Path jarFile = Files.createDirectory(directory.resolve("lib")).resolve("class-path.jar");
        new JarOutputStream(Files.newOutputStream(jarFile), manifest).close();
    }

    /** Passes script as a file, because the locale of this JVM may be unable to encode it as an argument. */
    private String runScript(String script) throws IOException, InterruptedException {
        Path scriptFile = Files.writeString(directory.resolve("commands.sh"), script);
        ProcessBuilder builder = new ProcessBuilder("bash", "-e", scriptFile.toString())
                .directory(directory.toFile())
                .redirectErrorStream(true);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertEquals(0, process.waitFor(), output);
        return output;
    }
}
