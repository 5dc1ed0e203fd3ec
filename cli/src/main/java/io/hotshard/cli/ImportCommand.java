package io.hotshard.cli;

import io.hotshard.api.SystemFunctions.ConflictPolicy;
import io.hotshard.api.SystemFunctions.RowCounts;
import io.hotshard.api.Table;
import io.hotshard.cli.importing.CsvSource;
import io.hotshard.cli.importing.FileFormat;
import io.hotshard.cli.importing.JsonLinesSource;
import io.hotshard.cli.importing.RowSource;
import io.hotshard.cli.importing.TableImport;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.server.deploy.TableResolver;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = "Loads JSON Lines or CSV into a table, with the scope admin. It can be repeated.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ImportCommand extends BaseCommand {
    /** The timeout of a bulk call outlasts a failover or the pause of a range move. */
    static final ClientOptions CLIENT_OPTIONS = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(30));

    private static final long PROGRESS_INTERVAL_SECONDS = 2;

    @Mixin
    private ClusterFileOption clusterOption;

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
    private String tableName;

    @Parameters(index = "1", paramLabel = "FILE", description = "The rows, or - for the standard input.")
    private String fileName;

    @Option(
            names = "--format",
            paramLabel = "jsonl|csv|tsv|postgresql",
            description =
                    "csv has quoting, postgresql has the escapes of COPY, and tsv has neither. Default: jsonl, or for a FILE that ends in .csv or .tsv,"
                            + " csv if no other format would give other values.")
    private @Nullable FileFormat format;

    @Option(
            names = "--on-conflict",
            paramLabel = "fail|skip|replace",
            description = "What happens to a row whose key is stored with another value. Default: fail.")
    private ConflictPolicy onConflict = ConflictPolicy.FAIL;

    @Option(
            names = "--encoding",
            paramLabel = "CHARSET",
            description = "The encoding of CSV, such as windows-1252 or UTF-16. Default: UTF-8.")
    private Charset encoding = StandardCharsets.UTF_8;

    @Option(
            names = "--application",
            paramLabel = "JAR",
            description = "The version of the cluster's application whose fields FILE has. Default: the running one.")
    private @Nullable Path applicationJar;

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean isCsv = format == null ? fileName.matches("(?is).*\\.[ct]sv") : format != FileFormat.JSONL;
        if (!isCsv && !encoding.equals(StandardCharsets.UTF_8)) {
            throw createUsageError(
                    "--encoding=" + encoding + " needs --format=csv, because JSON Lines is always UTF-8");
        }
        ClusterFile cluster = clusterOption.readFile();
        try (InputStream input = fileName.equals("-") ? System.in : new FileInputStream(fileName)) {
            Table<?> table = TableResolver.resolveWritableTable(cluster, tableName, applicationJar);
            RowSource source = isCsv ? new CsvSource(input, encoding, table, format) : new JsonLinesSource(input);
            try (HotshardClient client = HotshardClient.connect(cluster.withPrivilegedToken(), CLIENT_OPTIONS)) {
                runImport(new TableImport(client, table, onConflict), source);
            }
        }
        return SUCCESS;
    }

    private void runImport(TableImport tableImport, RowSource source) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.scheduleWithFixedDelay(
                    () -> getErrorOutput().println("Importing: " + formatCounts(tableImport.getCounts(), startNs)),
                    PROGRESS_INTERVAL_SECONDS,
                    PROGRESS_INTERVAL_SECONDS,
                    TimeUnit.SECONDS);
            tableImport.importRows(source);
        } catch (IOException | RuntimeException e) {
            getErrorOutput().println("Stopped after " + formatCounts(tableImport.getCounts(), startNs));
            throw e;
        }
        getOutput().println("Imported " + formatCounts(tableImport.getCounts(), startNs));
    }

    private static String formatCounts(RowCounts counts, long startNs) {
        return String.format(
                Locale.ROOT,
                "%,d rows in %.1f s: %,d inserted, %,d replaced, %,d identical, %,d skipped",
                counts.getTotalCount(),
                (System.nanoTime() - startNs) / 1e9,
                counts.insertedCount(),
                counts.replacedCount(),
                counts.identicalCount(),
                counts.skippedCount());
    }
}
