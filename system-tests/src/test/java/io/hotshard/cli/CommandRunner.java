package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Runs the command line in this process. */
public final class CommandRunner {
    private CommandRunner() {}

    /** Returns the command's output and error output together. */
    public static String runCommand(int expectedExitCode, String... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output);
        int exitCode =
                Main.createCommandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
        assertEquals(expectedExitCode, exitCode, output::toString);
        return output.toString();
    }

    public static String runCommand(int expectedExitCode, Path clusterFile, String... arguments) {
        return runCommand(
                expectedExitCode,
                Stream.concat(Stream.of(arguments), Stream.of("--cluster", clusterFile.toString()))
                        .toArray(String[]::new));
    }
}
