package io.hotshard.server.cli;

import io.hotshard.server.Server;
import io.hotshard.server.config.NodeDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Runs one node. SIGTERM hands over its shards and stops it.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ServerCommand extends BaseCommand {
    @Option(names = "--config", paramLabel = "DIR", required = true, description = "A node directory from 'init'.")
    private Path configPath;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler(ServerCommand::haltProcess);
        Path directory = Files.isRegularFile(configPath) ? configPath.resolveSibling(".") : configPath;
        Server server = Server.startServer(new NodeDirectory(directory));
        server.startCoreReservation();
        // Everything acknowledged is on disk, so the process exits without closing its replicas.
        Runtime.getRuntime().addShutdownHook(new Thread(server::drainReplicas, "drain"));
        Thread.currentThread().join();
        return SUCCESS;
    }

    /** A node that has lost a thread would look alive and do nothing. Its supervisor can restart a dead one. */
    private static void haltProcess(Thread thread, Throwable failure) {
        LoggerFactory.getLogger(ServerCommand.class).error("Thread {} failed; halting", thread.getName(), failure);
        Runtime.getRuntime().halt(FAILURE);
    }
}
