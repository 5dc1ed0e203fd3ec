package io.hotshard.cli.local;

import io.hotshard.server.config.ConfigFiles;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.StringTokenizer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The process of one local node. It outlives its starter, so a PID file identifies it. Linux only. */
final class NodeProcess {
    private static final String MAIN_CLASS = "io.hotshard.cli.Main";
    private static final String JVM_OPTIONS_NAME = "server.jvm-options";
    /** bin/hotshard omits the same jars for the server command. */
    private static final Pattern TOOL_JAR = Pattern.compile("(.*/)?hotshard-(bench|testkit)-[^/]*\\.jar");

    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final int LOG_TAIL_LINES = 8;
    private static final int MAX_COMMAND_LINE_BYTES = 256 << 10;
    /** Among the fields of /proc/PID/stat that follow the process's name. */
    private static final int FLAGS_FIELD_INDEX = 6;
    /** PF_KTHREAD of Linux. */
    private static final long KERNEL_THREAD_FLAG = 0x0020_0000;

    private final NodeDirectory directory;

    NodeProcess(NodeDirectory directory) {
        this.directory = directory;
    }

    NodeDirectory getDirectory() {
        return directory;
    }

    Path getPidFile() {
        return directory.path().resolve("node.pid");
    }

    Path getLogFile() {
        return directory.path().resolve("node.log");
    }

    /** Starts the node in its own session, pinned to cpuList, or else sized for sharedCpuCount CPUs. */
    void startProcess(@Nullable String cpuList, int sharedCpuCount) throws IOException {
        List<String> command = new ArrayList<>(List.of("setsid"));
        if (cpuList != null) {
            command.addAll(List.of("taskset", "--cpu-list", cpuList));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@" + writeJvmOptions());
        if (cpuList == null) {
            command.add("-XX:ActiveProcessorCount=" + sharedCpuCount);
        }
        String extraOptions = Objects.requireNonNullElse(System.getenv("HOTSHARD_SERVER_OPTS"), "");
        Collections.list(new StringTokenizer(extraOptions)).forEach(option -> command.add(option.toString()));
        command.addAll(
                List.of(MAIN_CLASS, "server", "--config", directory.path().toString()));
        PrivateFiles.openFile(getLogFile()).close();
        PrivateFiles.restrictPath(getLogFile());
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
        builder.environment().put("CLASSPATH", removeToolJars(System.getProperty("java.class.path")));
        ConfigFiles.writeText(getPidFile(), builder.start().pid() + "\n");
    }

    static String removeToolJars(String classPath) {
        return Stream.of(classPath.split(File.pathSeparator, -1))
                .filter(TOOL_JAR.asMatchPredicate().negate())
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** Returns the node's process for as long as it can hold its ports and its data directory. */
    Optional<ProcessHandle> findProcess() {
        try {
            long pid = Long.parseLong(Files.readString(getPidFile()).strip());
            Path procDirectory = Path.of("/proc", String.valueOf(pid));
            String status = Files.readString(procDirectory.resolve("status"));
            // Nothing may reap a detached process, and its other threads can outlive the first one.
            boolean exited = status.contains("State:\tZ") && status.contains("Threads:\t1\n");
            return exited || isOtherProcess(procDirectory) ? Optional.empty() : ProcessHandle.of(pid);
        } catch (IOException | NumberFormatException e) {
            return Optional.empty();
        }
    }

    /** Returns whether the PID was reused. An exiting process has no command line, and neither has a kernel thread. */
    boolean isOtherProcess(Path procDirectory) throws IOException {
        String commandLine = readCommandLine(procDirectory);
        if (!commandLine.isEmpty()) {
            return !commandLine.endsWith(directory.path() + "\0");
        }
        String stat = Files.readString(procDirectory.resolve("stat"));
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        return (Long.parseLong(fields[FLAGS_FIELD_INDEX]) & KERNEL_THREAD_FLAG) != 0;
    }

    /** Returns whether the process ended within timeout. */
    boolean waitForExit(Duration timeout) throws InterruptedIOException {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (findProcess().isPresent()) {
            if (System.nanoTime() - deadlineNs > 0) {
                return false;
            }
            try {
                Thread.sleep(POLL_INTERVAL);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for the process of " + directory.path());
            }
        }
        return true;
    }

    String readLogTail() throws IOException {
        try (Stream<String> lines = Files.lines(getLogFile())) {
            List<String> allLines = lines.toList();
            return String.join("\n", allLines.subList(Math.max(0, allLines.size() - LOG_TAIL_LINES), allLines.size()));
        }
    }

    /** Uses one system call, because a process that exits between two would leave a truncated command line. */
    private static String readCommandLine(Path procDirectory) throws IOException {
        try (InputStream input = Files.newInputStream(procDirectory.resolve("cmdline"))) {
            byte[] buffer = new byte[MAX_COMMAND_LINE_BYTES];
            return new String(buffer, 0, Math.max(0, input.read(buffer)), StandardCharsets.UTF_8);
        }
    }

    private Path writeJvmOptions() throws IOException {
        Path file = directory.path().resolve(JVM_OPTIONS_NAME);
        try (InputStream options = NodeProcess.class.getResourceAsStream("/" + JVM_OPTIONS_NAME)) {
            ConfigFiles.writeBytes(
                    file, Objects.requireNonNull(options, JVM_OPTIONS_NAME).readAllBytes());
        }
        return file;
    }
}
