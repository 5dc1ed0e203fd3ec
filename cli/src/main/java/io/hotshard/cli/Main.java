package io.hotshard.cli;

import io.hotshard.api.HotshardException;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.server.ReleaseName;
import io.hotshard.server.config.ConfigurationException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of bin/hotshard. Exits with 0 on success, 1 on failure, 2 on a usage error, or a command's own code. */
@Command(
        name = "hotshard",
        description = "A transactional database for crowds that contend for the same records.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final String REPLACEMENT_CHARACTER = "\uFFFD";
    private static final List<Class<?>> BUILT_IN_COMMANDS = List.of(
            LocalCommand.class,
            InitCommand.class,
            ServerCommand.class,
            StatusCommand.class,
            LocateCommand.class,
            CallCommand.class,
            CancelRequestCommand.class,
            ExportCommand.class,
            ImportCommand.class,
            DeletePartitionCommand.class,
            ChangesCommand.class,
            BackupCommand.class,
            ArchiveCommand.class,
            RestoreCommand.class,
            DeployCommand.class,
            FunctionControlCommand.class,
            TokenCommand.class,
            SettingsCommand.class,
            UpgradeCommand.class,
            IsolateCommand.class,
            AddNodeCommand.class,
            RemoveNodeCommand.class,
            PrepareStopCommand.class,
            RenewCertificatesCommand.class,
            ResetExpiryFloorCommand.class,
            RecoverCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        // HttpConnector sets Host when it connects to an address. The JDK reads this before its first connection.
        System.setProperty("sun.net.http.allowRestrictedHeaders", "true");
        // Unlike a writer over System.out, this one can tell that its output was lost.
        PrintWriter output = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8);
        if (arguments.length > 0 && arguments[0].equals("server")) {
            QueuedErrorStream.installStream();
        }
        int exitCode = createCommandLine(arguments).setOut(output).execute(arguments);
        QueuedErrorStream.waitBeforeExit();
        System.exit(exitCode);
    }

    static CommandLine createCommandLine(String... arguments) {
        CommandLine commandLine = new CommandLine(new Main());
        selectCommands(arguments).forEach(commandLine::addSubcommand);
        return commandLine
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionStrategy(Main::executeCommand)
                .setExecutionExceptionHandler(Main::reportFailure);
    }

    /** Returns only the command that arguments name, if any, because reflecting on all of them delays each start. */
    private static List<Class<?>> selectCommands(String[] arguments) {
        List<Class<?>> commands = new ArrayList<>(BUILT_IN_COMMANDS);
        ServiceLoader.load(Subcommand.class).stream().forEach(provider -> commands.add(provider.type()));
        for (Class<?> command : commands) {
            if (arguments.length > 0
                    && command.getAnnotation(Command.class).name().equals(arguments[0])) {
                return List.of(command);
            }
        }
        return commands;
    }

    /** The JVM replaces the bytes of an argument that it cannot decode, and no command may store or use the result. */
    private static int executeCommand(ParseResult parseResult) {
        List<String> arguments = parseResult.originalArgs();
        for (int index = 0; index < arguments.size(); index++) {
            if (arguments.get(index).contains(REPLACEMENT_CHARACTER)) {
                return printFailure(
                        parseResult.commandSpec().commandLine(),
                        "argument " + (index + 1) + " is not valid UTF-8, or the JVM runs without the locale C.UTF-8: "
                                + arguments.get(index));
            }
        }
        int exitCode = new CommandLine.RunLast().execute(parseResult);
        CommandLine commandLine = parseResult.commandSpec().commandLine();
        if (commandLine.getOut().checkError() || System.out.checkError()) {
            int failureCode = printFailure(commandLine, "the standard output could not be written");
            return exitCode == CommandLine.ExitCode.OK ? failureCode : exitCode;
        }
        return exitCode;
    }

    /** Prints an expected failure as one message. A defect keeps its stack trace. */
    private static int reportFailure(Exception failure, CommandLine command, ParseResult parseResult) throws Exception {
        Exception cause = failure instanceof UncheckedIOException unchecked
                ? Objects.requireNonNull(unchecked.getCause())
                : failure;
        String message = switch (cause) {
            case HotshardException e -> e.getErrorCode() + ": " + e.getMessage();
            // Its message is often only a path.
            case FileSystemException e -> e.getClass().getSimpleName() + ": " + e.getMessage();
            case IOException _, ConfigurationException _, IllegalArgumentException _, UnsupportedFormatException _ ->
                cause.getMessage();
            default -> throw failure;
        };
        return printFailure(command, String.valueOf(message));
    }

    private static int printFailure(CommandLine command, String message) {
        command.getErr().println("hotshard: " + message);
        return CommandLine.ExitCode.SOFTWARE;
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "Hotshard " + ReleaseName.CURRENT + " (" + ClusterVersions.SUPPORTED.formatRange() + ")"
            };
        }
    }
}
