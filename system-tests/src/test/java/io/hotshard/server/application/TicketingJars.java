package io.hotshard.server.application;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.ticketing.Functions;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;

/** Packages the bundled application as a deployable jar. */
public final class TicketingJars {
    private TicketingJars() {}

    /** Each name gives a jar with another digest. */
    public static Path buildJar(Path directory, String name) throws IOException, URISyntaxException {
        Path classes = Path.of(Functions.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
        Path jarFile = directory.resolve(name + ".jar");
        if (Files.isDirectory(classes)) {
            runJarTool("--create", "--file", jarFile.toString(), "-C", classes.toString(), ".");
        } else {
            Files.copy(classes, jarFile);
        }
        Files.writeString(directory.resolve("name.txt"), name);
        runJarTool("--update", "--file", jarFile.toString(), "-C", directory.toString(), "name.txt");
        return jarFile;
    }

    private static void runJarTool(String... arguments) {
        assertEquals(0, ToolProvider.findFirst("jar").orElseThrow().run(System.out, System.err, arguments));
    }
}
