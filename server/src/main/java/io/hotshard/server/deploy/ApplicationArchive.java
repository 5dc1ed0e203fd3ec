package io.hotshard.server.deploy;

import io.hotshard.api.Table;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaComparison;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.backup.Attachment;
import io.hotshard.cluster.backup.Backup;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.ApplicationHistory;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.deployment.Release.Origin;
import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.backup.HttpBackupEnvironment;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.legacy.LegacyArchiveContents;
import io.hotshard.server.legacy.LegacyVersions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The application of a backup: its running version, and every schema that has written its rows and results. */
public final class ApplicationArchive {
    private static final int FORMAT_VERSION = 3;
    private static final String CONTENTS_NAME = "application.json";
    private static final String PART_PREFIX = "application-";

    /**
     * The document that names the other attachments.
     *
     * @param jar null for the bundled application
     * @param schemaIndex selects the running schema
     */
    private record Contents(
            int formatVersion,
            @Nullable Blob jar,
            List<Schema> schemas,
            int schemaIndex,
            List<LegacyVersion> legacyVersions) {
        static Contents decodeJson(byte[] json) throws IOException {
            int version = Documents.readFormatVersion(json);
            UnsupportedFormatException.checkVersion(CONTENTS_NAME, version, 1, FORMAT_VERSION);
            if (version == FORMAT_VERSION) {
                return Documents.decodeJson(json, Contents.class);
            }
            LegacyArchiveContents legacy = Documents.decodeJson(json, LegacyArchiveContents.class);
            return new Contents(
                    FORMAT_VERSION, legacy.jar(), legacy.schemas(), legacy.schemaIndex(), legacy.listLegacyVersions());
        }

        List<String> listPartDigests() {
            return Stream.concat(
                            Stream.ofNullable(jar).map(Blob::partDigests),
                            legacyVersions.stream().map(LegacyVersion::jarPartDigests))
                    .flatMap(List::stream)
                    .distinct()
                    .toList();
        }
    }

    private final Backup backup;
    private final Contents contents;

    public ApplicationArchive(Backup backup) throws IOException {
        this.backup = backup;
        this.contents = Contents.decodeJson(backup.readAttachment(CONTENTS_NAME));
    }

    /** Returns the attachments for a backup of cluster. Call it after the cut, since a version can run on earlier data. */
    public static ApplicationSource.ApplicationFiles fetchFiles(ClusterFile cluster) throws IOException {
        ApplicationPeers nodes = new ApplicationPeers(cluster);
        Deployer.ClusterApplication application = Deployer.fetchApplication(new AdminClient(cluster));
        Deployment deployment = application.deployment();
        Release running = deployment.engines();
        ApplicationHistory history = running.readHistory(nodes::fetchPart);
        if (!history.includesSchemasOf(application.shardLineage())) {
            throw new IOException("shards have rows of a deploy that the directory has lost, so the backup would lack"
                    + " their schema; run 'hotshard deploy' first");
        }
        Contents contents = new Contents(
                FORMAT_VERSION,
                running.jar(),
                history.schemas(),
                running.schemaIndex(),
                LegacyVersions.readVersions(deployment, nodes::fetchPart));
        Map<String, Attachment> attachments = new TreeMap<>();
        attachments.put(CONTENTS_NAME, () -> Documents.encodeJson(contents));
        for (String digest : contents.listPartDigests()) {
            attachments.put(PART_PREFIX + digest, () -> nodes.fetchPart(digest));
        }
        return new ApplicationSource.ApplicationFiles(running.version(), attachments);
    }

    /** Throws ConfigurationException if cluster cannot change to the backup's application. */
    public void checkCluster(ClusterFile cluster) throws IOException {
        AdminClient admin = new AdminClient(cluster);
        Release running = Deployer.fetchDeployment(admin).engines();
        Schema runningSchema = running.readHistory(new ApplicationPeers(cluster)::fetchPart)
                .schemas()
                .get(running.schemaIndex());
        if (contents.jar() != null) {
            requireNoOutdatedFrontEnd(
                    admin, runningSchema, loadJar(contents.jar()).schema());
            return;
        }
        Schema backupSchema = contents.schemas().get(contents.schemaIndex());
        if (!SchemaComparison.findProblems(contents.schemas(), backupSchema, runningSchema, running.jar() == null)
                .isEmpty()) {
            throw new ConfigurationException(
                    "the backup is of the bundled application, and this cluster runs an incompatible one;"
                            + " create the cluster without --application");
        }
    }

    /** Makes cluster, which must have no data of its own, run the backup's application with the backup's history. */
    public void installApplication(ClusterFile cluster, Consumer<String> progress) throws IOException {
        ApplicationPeers nodes = new ApplicationPeers(cluster);
        AdminClient admin = new AdminClient(cluster);
        Deployment deployment = Deployer.fetchDeployment(admin);
        for (String digest : contents.listPartDigests()) {
            nodes.uploadPart(readPart(digest));
        }
        Release running = deployment.engines();
        ApplicationHistory runningHistory = deployment.readHistory(nodes::fetchPart);
        ApplicationDescriptor application = contents.jar() != null
                ? loadJar(contents.jar())
                : new ApplicationDescriptor(
                        running.applicationId(),
                        running.jar(),
                        runningHistory.schemas().get(running.schemaIndex()));
        boolean keepsApplication = application.id().equals(running.applicationId());
        long firstVersion = contents.schemas().containsAll(runningHistory.schemas())
                ? runningHistory.firstVersion()
                : deployment.getNextVersion();
        Release release = new ApplicationHistory(contents.schemas(), runningHistory.configuredIds(), firstVersion)
                .createRelease(
                        deployment.getNextVersion(),
                        application,
                        keepsApplication ? running.origin() : Origin.COMMAND,
                        nodes::uploadPart);
        Blob legacyVersions = LegacyVersions.writeVersions(contents.legacyVersions(), nodes::uploadPart);
        boolean isInstalled = keepsApplication
                && Objects.equals(release.jar(), running.jar())
                && deployment.staged().version() == 0
                && release.history().equals(running.history())
                && Objects.equals(legacyVersions, deployment.legacyVersions());
        if (!isInstalled) {
            Restorer restorer = new Restorer(new HttpBackupEnvironment(cluster), backup, BackupOptions.DEFAULT);
            new Deployer(cluster, progress).deployRelease(deployment, release, current -> {
                restorer.requireUnfinishedRestore();
                return current.stageRelease(release, legacyVersions);
            });
        }
    }

    /** Returns the table from jarFile, or if that is null from the backup's application. */
    public Table<?> resolveTable(String tableName, @Nullable Path jarFile) throws IOException {
        return TableResolver.resolveTable(contents.schemas(), contents.jar(), this::readPart, tableName, jarFile);
    }

    /** A node that misses the restore would encode the calls of a function that both schemas have in the wrong way. */
    private static void requireNoOutdatedFrontEnd(AdminClient admin, Schema running, Schema restored) {
        Schema runningFunctions = new Schema(List.of(), running.functions());
        if (SchemaComparison.findProblems(
                        List.of(runningFunctions), runningFunctions, new Schema(List.of(), restored.functions()), true)
                .isEmpty()) {
            return;
        }
        List<Integer> nodeIds = admin.getClusterStatus().nodes().stream()
                .filter(node -> node.applicationVersion() == null)
                .map(ClusterStatus.NodeSummary::nodeId)
                .toList();
        if (!nodeIds.isEmpty()) {
            throw new ConfigurationException(
                    "the backup redefines functions of this cluster's application, so all nodes"
                            + " must take part; start or remove nodes " + nodeIds);
        }
    }

    private ApplicationDescriptor loadJar(Blob jar) throws IOException {
        return ApplicationCode.loadJar(jar.readContent(this::readPart))
                .describeApplication(_ -> {})
                .replaceKeyConstants(contents.schemas(), false);
    }

    private byte[] readPart(String digest) throws IOException {
        return backup.readAttachment(PART_PREFIX + digest);
    }
}
