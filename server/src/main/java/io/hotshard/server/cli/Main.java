package io.hotshard.server.cli;

import io.hotshard.api.HotshardException;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.Objects;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of bin/hotshard. Exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
        name = "hotshard",
        description = "A transactional database for crowds that contend for the same records.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class,
        scope = ScopeType.INHERIT,
        subcommands = {
            LocalCommand.class,
            InitCommand.class,
            ServerCommand.class,
            StatusCommand.class,
            LocateCommand.class,
            CallCommand.class,
            ExportCommand.class,
            DeployCommand.class,
            IsolateCommand.class,
            AddNodeCommand.class,
            RemoveNodeCommand.class,
            RenewCertificatesCommand.class,
            RecoverCommand.class
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        CommandLine commandLine = new CommandLine(new Main());
        ServiceLoader.load(Subcommand.class).forEach(commandLine::addSubcommand);
        return commandLine
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(Main::reportFailure);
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
            case IOException _, ConfigurationException _, IllegalArgumentException _ -> cause.getMessage();
            default -> throw failure;
        };
        command.getErr().println("hotshard: " + message);
        return CommandLine.ExitCode.SOFTWARE;
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"Hotshard " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
