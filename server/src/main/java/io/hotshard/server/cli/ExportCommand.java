package io.hotshard.server.cli;

import io.hotshard.api.Table;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.server.deploy.TableResolver;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Streams a table as JSON Lines. Requires the admin token.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ExportCommand extends ClusterCommand {
    private static final int BUFFER_BYTES = 64 * 1024;

    @Parameters(paramLabel = "TABLE", description = "The table's name.")
    private String tableName;

    @Option(
            names = "--application",
            paramLabel = "JAR",
            description = "The cluster's application. Default: the last deployed jar, or ticketing.")
    private @Nullable Path applicationJar;

    @Override
    public Integer call() throws IOException {
        ClusterFile cluster = readClusterFile();
        Table<?> table = TableResolver.resolveTable(cluster, tableName, applicationJar);
        // Unlike System.out, this stream reports a full disk or a closed pipe.
        OutputStream output = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES);
        try (HotshardClient client = HotshardClient.connect(cluster)) {
            client.exportTable(table, row -> writeRow(output, row));
        }
        output.flush();
        return SUCCESS;
    }

    private static void writeRow(OutputStream output, Record row) {
        try {
            output.write(RecordJson.formatRecord(row));
            output.write('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
