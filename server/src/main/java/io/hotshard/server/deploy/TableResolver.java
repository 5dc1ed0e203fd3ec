package io.hotshard.server.deploy;

import io.hotshard.api.Catalog;
import io.hotshard.api.Table;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.Schema.TableSchema;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.feed.JsonChangeFeed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the declaration that decodes the rows of a running cluster's table. */
public final class TableResolver {
    private TableResolver() {}

    /**
     * Returns the table from jarFile, or if that is null from the running application. Rows
     * are requested by table ID, so a declaration that the cluster has never run would read another table or none.
     */
    public static Table<?> resolveTable(ClusterFile cluster, String tableName, @Nullable Path jarFile)
            throws IOException {
        ApplicationPeers nodes = new ApplicationPeers(cluster);
        Release running = Deployer.fetchDeployment(new AdminClient(cluster)).engines();
        return resolveTable(
                running.readHistory(nodes::fetchPart).schemas(), running.jar(), nodes::fetchPart, tableName, jarFile);
    }

    /** Like {@link #resolveTable}, but refuses a table that the running version lacks, since no call can write its rows. */
    public static Table<?> resolveWritableTable(ClusterFile cluster, String tableName, @Nullable Path jarFile)
            throws IOException {
        List<String> tableNames = Deployer.fetchSchema(cluster).tables().stream()
                .map(TableSchema::name)
                .toList();
        if (!tableNames.contains(tableName)) {
            throw new ConfigurationException("table '" + tableName + "' is not one of " + tableNames
                    + "; correct the name, or deploy a version that declares it");
        }
        return resolveTable(cluster, tableName, jarFile);
    }

    public static JsonChangeFeed.Declarations loadRunningDeclarations(ClusterFile cluster) throws IOException {
        Release running = Deployer.fetchDeployment(new AdminClient(cluster)).engines();
        Blob.PartReader parts = new ApplicationPeers(cluster)::fetchPart;
        Catalog catalog = loadApplication(running.jar(), parts, null).catalog();
        return new JsonChangeFeed.Declarations(
                running.version(),
                catalog.withHistory(running.readHistory(parts).schemas(), LegacyResults.NONE));
    }

    private static LoadedApplication loadApplication(
            @Nullable Blob runningJar, Blob.PartReader parts, @Nullable Path jarFile) throws IOException {
        return jarFile == null && runningJar != null
                ? LoadedApplication.loadJar(runningJar.readContent(parts), 0)
                : LoadedApplication.loadFile(jarFile);
    }

    static Table<?> resolveTable(
            List<Schema> schemas,
            @Nullable Blob runningJar,
            Blob.PartReader parts,
            String tableName,
            @Nullable Path jarFile)
            throws IOException {
        List<TableSchema> clusterTables =
                schemas.stream().flatMap(schema -> schema.tables().stream()).toList();
        List<String> tableNames =
                clusterTables.stream().map(TableSchema::name).distinct().toList();
        if (!tableNames.contains(tableName)) {
            throw new ConfigurationException("table '" + tableName + "' is not one of " + tableNames);
        }
        Table<?> table = loadApplication(runningJar, parts, jarFile).catalog().findTable(tableName);
        if (table == null || !clusterTables.contains(Schema.describeTable(table))) {
            throw new ConfigurationException(
                    "give --application with a jar that declares table '" + tableName + "' as the cluster does");
        }
        return table;
    }
}
