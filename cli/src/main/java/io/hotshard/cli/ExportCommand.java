package io.hotshard.cli;

import io.hotshard.api.Table;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.cluster.backup.Backup;
import io.hotshard.cluster.backup.Progress;
import io.hotshard.protocol.json.LargeIntegers;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.server.backup.ParallelTaskRunner;
import io.hotshard.server.deploy.ApplicationArchive;
import io.hotshard.server.deploy.TableResolver;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = "Streams a table as JSON Lines, from a backup or, with the scope export, from a cluster.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ExportCommand extends BaseCommand {
    private static final int BUFFER_BYTES = 64 * 1024;

    @Parameters(paramLabel = "TABLE", description = "The table's name.")
    private String tableName;

    @Option(
            names = "--application",
            paramLabel = "JAR",
            description = "A version of the cluster's application. Default: the running one.")
    private @Nullable Path applicationJar;

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = ClusterFileOption.DEFAULT_PATH,
            description = ClusterFileOption.DESCRIPTION)
    private @Nullable Path clusterPath;

    @Option(
            names = "--backup",
            paramLabel = "DIR",
            description = "Reads this backup instead of a cluster, so that all tables are of one moment.")
    private @Nullable Path backupDirectory;

    @Option(
            names = "--partition",
            paramLabel = "KIND:ID",
            description = "Reads only this partition, such as event:42. It can be repeated.")
    private List<String> partitionNames = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        // The application's initializers and constructors run in this process, and must not print between the rows.
        System.setOut(System.err);
        // Unlike System.out, this stream reports a full disk or a closed pipe.
        OutputStream output = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES);
        try {
            exportRows(output);
        } catch (MalformedDataException e) {
            throw new IOException(
                    "a row of table " + tableName + " cannot be decoded: " + e.getMessage()
                            + "; if a rolled back version wrote it, pass that version's jar with --application",
                    e);
        }
        output.flush();
        return SUCCESS;
    }

    private void exportRows(OutputStream output) throws IOException {
        if (backupDirectory != null) {
            Backup backup = RestoreCommand.openBackup(backupDirectory, Progress.NONE);
            exportBackup(backup, new ApplicationArchive(backup).resolveTable(tableName, applicationJar), output);
        } else if (clusterPath != null) {
            ClusterFile cluster = ClusterFile.readFile(clusterPath);
            exportCluster(cluster, TableResolver.resolveTable(cluster, tableName, applicationJar), output);
        } else {
            throw createUsageError("Missing required option: '--cluster=FILE' or '--backup=DIR'");
        }
    }

    private <R extends Record> void exportCluster(ClusterFile cluster, Table<R> table, OutputStream output) {
        PartitionSelection<R> selection = new PartitionSelection<>(table, partitionNames);
        Consumer<R> writer = createRowWriter(selection, output);
        try (HotshardClient client = HotshardClient.connect(cluster.withPrivilegedToken())) {
            if (partitionNames.isEmpty()) {
                client.exportTable(table, writer);
            } else {
                client.exportPartitions(table, selection.streamPartitionIds(), writer);
            }
        }
    }

    /** The shards are read in parallel. Each passes output whole lines, in one call. */
    private <R extends Record> void exportBackup(Backup backup, Table<R> table, OutputStream output)
            throws IOException {
        PartitionSelection<R> selection = new PartitionSelection<>(table, partitionNames);
        new ParallelTaskRunner().runTasks(backup.getManifest().shards(), shard -> {
            ByteArrayOutputStream lines = new ByteArrayOutputStream();
            Consumer<R> writer = createRowWriter(selection, lines);
            backup.exportShard(shard, table, row -> {
                writer.accept(row);
                if (lines.size() >= BUFFER_BYTES) {
                    moveLines(lines, output);
                }
            });
            moveLines(lines, output);
        });
    }

    private synchronized void moveLines(ByteArrayOutputStream lines, OutputStream output) {
        try {
            lines.writeTo(output);
            lines.reset();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static <R extends Record> Consumer<R> createRowWriter(
            PartitionSelection<R> selection, OutputStream output) {
        return row -> {
            if (selection.containsRow(row)) {
                writeRow(output, row);
            }
        };
    }

    private static void writeRow(OutputStream output, Record row) {
        try {
            output.write(LargeIntegers.quoteIntegers(RecordJson.formatRecord(row)));
            output.write('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
