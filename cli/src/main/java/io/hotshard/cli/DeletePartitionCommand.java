package io.hotshard.cli;

import io.hotshard.api.SystemFunctions;
import io.hotshard.api.SystemFunctions.DeletionResult;
import io.hotshard.api.SystemFunctions.DeletionStep;
import io.hotshard.api.Table;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.json.PartitionName;
import io.hotshard.server.deploy.TableResolver;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "delete-partition",
        description = "Deletes a partition's rows in all tables, and its scheduled calls, with the scope admin.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class DeletePartitionCommand extends BaseCommand {
    private static final long PROGRESS_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    @Mixin
    private ClusterFileOption clusterOption;

    @Parameters(
            paramLabel = "KIND:ID",
            arity = "1..*",
            description = "The partitions, such as event:42 or 'email:\"ana@example.com\"'.")
    private List<String> partitionNames;

    @Override
    public Integer call() throws IOException {
        ClusterFile cluster = clusterOption.readFile();
        List<Table<?>> tables =
                TableResolver.loadRunningDeclarations(cluster).catalog().getTables();
        for (String name : partitionNames) {
            PartitionSelection.requireMatchingTable(PartitionName.parse(name), tables);
        }
        try (HotshardClient client =
                HotshardClient.connect(cluster.withPrivilegedToken(), ImportCommand.CLIENT_OPTIONS)) {
            partitionNames.forEach(name -> deletePartition(client, name));
        }
        return SUCCESS;
    }

    /** A step starts when the previous one has committed, so other calls run in between. */
    private void deletePartition(HotshardClient client, String name) {
        PartitionName partition = PartitionName.parse(name);
        DeletionStep step = DeletionStep.createFirstStep(partition.kind(), partition.partitionId(), partition.text());
        long rowCount = 0;
        long callCount = 0;
        long printedNs = System.nanoTime();
        while (step != null) {
            DeletionResult result =
                    client.call(SystemFunctions.DELETE_ROWS, step).getValue();
            rowCount += result.rowCount();
            callCount += result.scheduledCallCount();
            step = step.createNextStep(result);
            if (System.nanoTime() - printedNs >= PROGRESS_INTERVAL_NS) {
                printedNs = System.nanoTime();
                getErrorOutput().printf(Locale.ROOT, "Deleting %s: %,d rows%n", name, rowCount);
            }
        }
        getOutput().printf(Locale.ROOT, "Deleted %s: %,d rows and %,d scheduled calls%n", name, rowCount, callCount);
    }
}
