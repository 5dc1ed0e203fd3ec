package io.hotshard.testkit.mutation;

import java.io.File;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A defect, planted by replacing text in one source file.
 *
 * @param className the production class, without the prefix io.hotshard; its first package is its module
 * @param original must occur exactly once in that class, whitespace aside
 * @param detectors each must fail: list-append for the random simulation, or a test as package.Class#method
 */
record Mutation(String defect, String className, String original, String replacement, List<String> detectors) {
    private static final Path REPOSITORY = Path.of("..");
    private static final Path MUTATIONS_FILE = Path.of("src/test/resources/mutations.txt");

    /** Reads blocks of properties that are separated by empty lines. */
    static List<Mutation> readMutations() throws IOException {
        List<Mutation> mutations = new ArrayList<>();
        for (String block : Files.readString(MUTATIONS_FILE).split("\n\n", -1)) {
            Properties fields = new Properties();
            fields.load(new StringReader(block));
            if (!fields.isEmpty()) {
                mutations.add(new Mutation(
                        getField(fields, "defect"),
                        getField(fields, "class"),
                        getField(fields, "original"),
                        getField(fields, "replacement"),
                        List.of(getField(fields, "detectors").split(" +", -1))));
            }
        }
        return mutations;
    }

    /** Writes the mutated source into outputDirectory, and returns its path. */
    Path writeSource(Path outputDirectory) throws IOException {
        return Files.writeString(
                outputDirectory.resolve(getSourcePath("main", className).getFileName()), mutateSource());
    }

    /** Returns the mutated source. Throws unless original occurs exactly once. */
    String mutateSource() throws IOException {
        String pattern =
                Arrays.stream(original.split("\\s+", -1)).map(Pattern::quote).collect(Collectors.joining("\\s*"));
        Matcher matcher = Pattern.compile(pattern).matcher(Files.readString(getSourcePath("main", className)));
        long matchCount = matcher.results().count();
        if (matchCount != 1) {
            throw new IllegalStateException(
                    "update mutations.txt: " + className + " has matchCount=" + matchCount + " for: " + original);
        }
        return matcher.replaceFirst(Matcher.quoteReplacement(replacement));
    }

    /** Returns this process's class path, plus the server's classes, on which the test kit does not depend. */
    static String getClassPath() {
        return System.getProperty("java.class.path") + File.pathSeparator + REPOSITORY.resolve("server/target/classes");
    }

    /** sourceSet is main or test. */
    static Path getSourcePath(String sourceSet, String className) {
        return getModuleDirectory(className)
                .resolve("src/" + sourceSet + "/java/io/hotshard/" + className.replace('.', '/') + ".java");
    }

    static Path getModuleDirectory(String className) {
        return REPOSITORY.resolve(className.substring(0, className.indexOf('.')));
    }

    private static String getField(Properties fields, String name) {
        return Objects.requireNonNull(fields.getProperty(name), () -> fields + " lacks field=" + name);
    }
}
