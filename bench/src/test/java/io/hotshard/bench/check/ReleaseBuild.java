package io.hotshard.bench.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cli.Main;
import io.hotshard.protocol.ClusterVersions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/** The class path of one release, whose commands run as processes. */
record ReleaseBuild(String classPath) {
    static final ReleaseBuild CURRENT = new ReleaseBuild(System.getProperty("java.class.path"));

    private static final Path VERSIONS_SOURCE =
            Path.of("../protocol/src/main/java/io/hotshard/protocol/ClusterVersions.java");
    private static final Pattern SUPPORTED_RANGE = Pattern.compile("SUPPORTED = new ClusterVersions\\(.*\\);");

    /**
     * Derives a release that supports other cluster versions, by compiling one class into outputDirectory. Its decoders
     * refuse the formats of later versions, as those of a real release do.
     */
    static ReleaseBuild compileRelease(Path outputDirectory, int oldestVersion, int latestVersion) throws IOException {
        Matcher range = SUPPORTED_RANGE.matcher(Files.readString(VERSIONS_SOURCE));
        assertTrue(range.find(), VERSIONS_SOURCE + " lacks " + SUPPORTED_RANGE);
        Path source = Files.createDirectories(outputDirectory).resolve(VERSIONS_SOURCE.getFileName());
        Files.writeString(
                source,
                range.replaceFirst("SUPPORTED = new ClusterVersions(%d, %d, %d);"
                        .formatted(oldestVersion, latestVersion, ClusterVersions.SUPPORTED.active())));
        String[] arguments = {
            "-proc:none", "-cp", CURRENT.classPath, "-d", outputDirectory.toString(), source.toString()
        };
        assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments));
        return new ReleaseBuild(outputDirectory + File.pathSeparator + CURRENT.classPath);
    }

    /** Appends both outputs of the command to logFile. */
    Process startCommand(Path logFile, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../server/src/main/resources/server.jvm-options",
                "-XX:TieredStopAtLevel=1",
                "-XX:-AlwaysPreTouch",
                Main.class.getName()));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        builder.environment().put("CLASSPATH", classPath);
        return builder.start();
    }
}
