package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** Runs commands in processes of their own, which a test can kill. Each writes to two files in directory. */
public final class CommandProcesses implements AutoCloseable {
    public record Child(Process process, Path outputFile, Path errorFile) {
        /** Returns the standard output and the error output. */
        public String awaitExit(int expectedExitCode) throws Exception {
            assertTrue(process.waitFor(3, TimeUnit.MINUTES), "the process has not exited: " + readErrors());
            assertEquals(expectedExitCode, process.exitValue(), readErrors());
            return Files.readString(outputFile) + readErrors();
        }

        String readErrors() throws IOException {
            return Files.readString(errorFile);
        }

        public void killProcess() {
            // onExit of an ended process waits for whichever process now has its ID.
            if (process.isAlive()) {
                process.destroyForcibly().onExit().join();
            }
        }
    }

    private final Path directory;
    private final Map<String, String> variables;
    private final List<Child> children = new ArrayList<>();

    public CommandProcesses(Path directory, Map<String, String> variables) {
        this.directory = directory;
        this.variables = variables;
    }

    /** command has the arguments of bin/hotshard, separated by spaces. */
    public Child startCommand(String command) throws IOException {
        return startJava(Stream.concat(Stream.of(Main.class.getName()), Stream.of(command.split(" +", -1)))
                .toList());
    }

    Child startJava(List<String> arguments) throws IOException {
        List<String> java = List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "--class-path=" + System.getProperty("java.class.path"));
        return startProgram(Stream.concat(java.stream(), arguments.stream()).toList());
    }

    Child startProgram(List<String> commandLine) throws IOException {
        Path outputFile = Files.createTempFile(directory, "output", ".txt");
        Path errorFile = Files.createTempFile(directory, "error", ".txt");
        ProcessBuilder builder = new ProcessBuilder(commandLine)
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        builder.environment().putAll(variables);
        children.add(new Child(builder.start(), outputFile, errorFile));
        return children.getLast();
    }

    /** Returns the path of a program on the PATH or in otherDirectories. Without it, the test is skipped, or fails in CI. */
    static Path findProgram(String name, Path... otherDirectories) {
        Optional<Path> program = Stream.concat(
                        Stream.of(System.getenv("PATH").split(":", -1)).map(Path::of), Stream.of(otherDirectories))
                .map(searched -> searched.resolve(name))
                .filter(Files::isExecutable)
                .findFirst();
        assertTrue(program.isPresent() || System.getenv("CI") == null, name + " is not installed");
        return program.orElseGet(() -> Assumptions.abort(name + " is not installed"));
    }

    public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(3);
        while (!condition.call()) {
            assertTrue(System.nanoTime() < deadlineNs, "timeout while waiting until " + description);
            Thread.sleep(50);
        }
    }

    @Override
    public void close() {
        for (Child child : children.reversed()) {
            List<ProcessHandle> descendants = child.process().descendants().toList();
            child.killProcess();
            descendants.forEach(ProcessHandle::destroyForcibly);
        }
    }
}
