package io.hotshard.cli;

import io.hotshard.client.ChangeFeedOptions;
import io.hotshard.client.EncodedChangeFeed;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.json.ChangeJsonWriter;
import io.hotshard.server.admin.NodeTracker;
import io.hotshard.server.deploy.TableResolver;
import io.hotshard.server.feed.JsonChangeFeed;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "changes",
        description = "Streams the committed changes of tables as JSON Lines. Needs the scope export.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ChangesCommand extends ClusterCommand {
    private static final int OUTPUT_BUFFER_BYTES = 64 * 1024;

    @Parameters(paramLabel = "TABLE", arity = "1..*", description = "The tables' names.")
    private List<String> tableNames;

    @Option(names = "--snapshot", description = "Also prints the rows that exist. Default: only later changes.")
    private boolean snapshot;

    @Option(
            names = "--cursor",
            paramLabel = "CURSOR",
            description = "Continues after the CURSOR line with this value. It overrides --snapshot.")
    private @Nullable String cursor;

    @Option(
            names = "--slice",
            paramLabel = "I/N",
            description = "Reads part I of N equal parts of the partitions, numbered from 0.")
    private @Nullable String slice;

    @Option(
            names = "--reset",
            description = "Prints a RESET line and a snapshot for a range whose changes are expired or lost.")
    private boolean reset;

    @Option(
            names = "--exit-when-idle",
            description = "Exits once it has printed the snapshot and all changes from before its start.")
    private boolean exitWhenIdle;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ChangeFeedOptions options = new ChangeFeedOptions(snapshot, cursor, slice, reset, exitWhenIdle);
        // The application's initializers run in this process, and must not print between the lines.
        System.setOut(System.err);
        try (NodeTracker nodes = new NodeTracker(readClusterFile());
                HotshardClient client =
                        HotshardClient.connect(nodes.getClusterFile().withPrivilegedToken());
                JsonChangeFeed feed = new JsonChangeFeed(
                        client,
                        _ -> TableResolver.loadRunningDeclarations(nodes.getClusterFile()),
                        tableNames,
                        options,
                        EncodedChangeFeed.DEFAULT_BUFFER_BYTES,
                        null)) {
            feed.writePages(
                    new ChangeJsonWriter(
                            new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), OUTPUT_BUFFER_BYTES),
                            true),
                    null);
        }
        return SUCCESS;
    }
}
