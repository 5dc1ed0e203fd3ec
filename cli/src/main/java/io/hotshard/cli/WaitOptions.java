package io.hotshard.cli;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of the commands that wait for data to move. */
final class WaitOptions {
    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait. The cluster continues afterwards. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 600;

    Duration getTimeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }
}
