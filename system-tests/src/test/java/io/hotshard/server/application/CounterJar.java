package io.hotshard.server.application;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;

/** A variant of the application in Counters.java.txt. */
public record CounterJar(String source) {
    public static final CounterJar BASE = new CounterJar(readTemplate());

    /** Adds code at the comment with this marker. */
    public CounterJar insertCode(String marker, String code) {
        return replaceCode("/*" + marker + "*/", code + "/*" + marker + "*/");
    }

    public CounterJar replaceCode(String oldCode, String newCode) {
        assertTrue(source.contains(oldCode), oldCode);
        return new CounterJar(source.replace(oldCode, newCode));
    }

    /** Adds a function that takes an id, and runs statements with the variables context and id. */
    public CounterJar addFunction(String name, String statements) {
        return insertCode(
                "functions",
                ", define(\"%s\", (context, selection) -> { long id = selection.id(); if (true) { %s } return Result.ok(); })"
                        .formatted(name, statements));
    }

    public CounterJar appendField(String type, String name, String defaultValue) {
        return insertCode("fields", ", " + type + " " + name)
                .insertCode("copiedValues", ", old." + name + "()")
                .insertCode("defaultValues", ", " + defaultValue);
    }

    /** Compiles the variant under parentDirectory, and returns its jar file. */
    public Path buildJar(Path parentDirectory) throws IOException {
        Path directory = Files.createTempDirectory(parentDirectory, "jar");
        Path classes = directory.resolve("classes");
        Path services = Files.createDirectories(classes.resolve("META-INF/services"));
        Files.writeString(services.resolve("io.hotshard.api.Application"), "Counters\n");
        Path sourceFile = Files.writeString(directory.resolve("Counters.java"), source);
        Path jarFile = directory.resolve("counters.jar");
        runTool("javac", "-proc:none", "-d", classes.toString(), sourceFile.toString());
        runTool("jar", "--create", "--file", jarFile.toString(), "-C", classes.toString(), ".");
        return jarFile;
    }

    public Catalog loadCatalog(Path parentDirectory) throws IOException {
        return LoadedApplication.loadFile(buildJar(parentDirectory)).catalog();
    }

    private static void runTool(String name, String... arguments) {
        assertEquals(0, ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments), name);
    }

    private static String readTemplate() {
        try (InputStream input = CounterJar.class.getResourceAsStream("/Counters.java.txt")) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
