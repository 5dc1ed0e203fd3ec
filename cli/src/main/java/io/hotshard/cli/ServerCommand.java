package io.hotshard.cli;

import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.cluster.deployment.IncompatibleApplicationException;
import io.hotshard.server.Server;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.node.IncompatibleReleaseException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Runs one node. SIGTERM hands over its shards and stops it.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ServerCommand extends BaseCommand {
    /** EX_CONFIG of sysexits.h. A restart would fail in the same way, so hotshard.service makes none. */
    private static final int PERMANENT_FAILURE = 78;

    private static final String DNS_CACHE_SECONDS = "1";

    @Option(
            names = "--config",
            paramLabel = "DIR",
            required = true,
            description = "A node's directory from 'init', or the shared one.")
    private Path configPath;

    @Option(
            names = "--node-id",
            paramLabel = "ID",
            description = "The node to run, if the directory is from 'init --shared-config'.")
    private @Nullable Integer sharedNodeId;

    @Option(names = "--data-directory", paramLabel = "DIR", description = "Overrides dataDirectory of node.json.")
    private @Nullable Path dataPath;

    @Override
    public Integer call() throws IOException {
        Thread.setDefaultUncaughtExceptionHandler(HaltingHandler.startHandler(
                LoggerFactory.getLogger(ServerCommand.class),
                failure -> isPermanentFailure(failure) ? PERMANENT_FAILURE : FAILURE,
                Runtime.getRuntime()::halt));
        // A node that returns on a new IP address is refused until its host name resolves to that address.
        Security.setProperty("networkaddress.cache.ttl", DNS_CACHE_SECONDS);
        Security.setProperty("networkaddress.cache.negative.ttl", DNS_CACHE_SECONDS);
        Path directory = Files.isRegularFile(configPath) ? configPath.resolveSibling(".") : configPath;
        Server server;
        try {
            server = Server.startServer(new NodeDirectory(directory, sharedNodeId), dataPath);
        } catch (RuntimeException e) {
            if (isPermanentFailure(e)) {
                return reportPermanentFailure(String.valueOf(e.getMessage()));
            }
            throw e;
        }
        // Everything acknowledged is on disk, so the process exits without closing its replicas.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server), "drain"));
        return reportPermanentFailure(server.getFatalError().join());
    }

    private static void stopServer(Server server) {
        server.drainNode();
        QueuedErrorStream.waitBeforeExit();
    }

    private int reportPermanentFailure(String message) {
        getErrorOutput().println("hotshard: " + message);
        return PERMANENT_FAILURE;
    }

    private static boolean isPermanentFailure(Throwable failure) {
        return failure instanceof UnsupportedFormatException
                || failure instanceof IncompatibleReleaseException
                || failure instanceof IncompatibleApplicationException
                || (failure.getCause() != null && isPermanentFailure(failure.getCause()));
    }
}
