package io.hotshard.cli;

import io.hotshard.server.deploy.FunctionPauser;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "function",
        description = "Pauses or resumes a function.",
        subcommands = {FunctionControlCommand.Pause.class, FunctionControlCommand.Resume.class})
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class FunctionControlCommand {
    @Command(
            name = "pause",
            description = "Refuses the new calls of a function. Retries still get their stored results.")
    static final class Pause extends ClusterCommand {
        @Parameters(paramLabel = "NAME", description = "The function's name.")
        private String name;

        @Override
        public Integer call() throws IOException {
            return reportChange(
                    "Paused function " + name + ".", new FunctionPauser(readClusterFile()).pauseFunction(name));
        }
    }

    @Command(name = "resume", description = "Ends the pause of a function.")
    static final class Resume extends ClusterCommand {
        @Parameters(paramLabel = "NAME", description = "The function's name.")
        private String name;

        @Override
        public Integer call() throws IOException {
            return reportChange(
                    "Resumed function " + name + ".", new FunctionPauser(readClusterFile()).resumeFunction(name));
        }
    }
}
