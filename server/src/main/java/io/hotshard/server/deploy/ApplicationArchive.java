package io.hotshard.server.deploy;

import io.hotshard.api.Table;
import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaComparison;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.backup.Attachment;
import io.hotshard.cluster.backup.Backup;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.backup.HttpBackupEnvironment;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.deploy.VersionHistory.Version;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The application of a backup: its running version, every schema that has written its rows, and the earlier versions
 * through which its results can be retried.
 */
public final class ApplicationArchive {
    private static final int FORMAT_VERSION = 2;
    private static final String CONTENTS_NAME = "application.json";
    private static final String PART_PREFIX = "application-";

    /**
     * The document that names the other attachments.
     *
     * @param jar null for the bundled application
     * @param schemaIndex selects the running schema
     * @param versions the history of the retained versions
     * @param retained null in format version 1
     */
    record Contents(
            int formatVersion,
            @Nullable Blob jar,
            List<Schema> schemas,
            int schemaIndex,
            List<VersionHistory.Entry> versions,
            @Nullable RetainedVersions retained) {
        static Contents fetchContents(ClusterFile cluster, ApplicationPeers nodes) throws IOException {
            return fetchContents(Deployment.fetchSetting(new AdminClient(cluster)), nodes);
        }

        /** The jar and the schemas are those of deployment, even if a deploy has since added to the nodes' histories. */
        static Contents fetchContents(Deployment deployment, ApplicationPeers nodes) throws IOException {
            VersionHistory history = nodes.fetchVersionHistory();
            RetainedVersions retained = RetainedVersions.readVersions(deployment, history, nodes::fetchPart);
            if (deployment.usesConfiguredApplication()) {
                retained = retained.openVersions(List.of(history.requireConfigured()));
            }
            retained = retained.expireVersions(listLostVersions(retained, history, nodes));
            List<Version> versions = listVersions(retained);
            return new Contents(
                    FORMAT_VERSION,
                    deployment.engines().jar() != null
                            ? deployment.engines().jar()
                            : history.requireConfigured().jar(),
                    nodes.fetchSchemaHistory(deployment, history),
                    deployment.engines().schemaIndex(),
                    history.entries().stream()
                            .filter(entry -> versions.contains(entry.version()))
                            .toList(),
                    retained);
        }

        /** Returns the jars that an earlier release had expired, and of which it has kept no copy. */
        private static List<Version> listLostVersions(
                RetainedVersions retained, VersionHistory history, ApplicationPeers nodes) {
            List<Version> lostVersions = new ArrayList<>();
            for (RetainedVersions.Entry entry : retained.listUnexpiredEntries()) {
                if (entry.lastIdMs() != Long.MAX_VALUE
                        && history.listOutdatedVersions().contains(entry.version())) {
                    try {
                        for (String digest : entry.version().listPartDigests()) {
                            nodes.fetchPart(digest);
                        }
                    } catch (IOException _) {
                        lostVersions.add(entry.version());
                    }
                }
            }
            return lostVersions;
        }

        private static List<Version> listVersions(RetainedVersions retained) {
            return retained.listUnexpiredEntries().stream()
                    .map(RetainedVersions.Entry::version)
                    .toList();
        }

        RetainedVersions selectRetainedVersions() {
            return retained != null
                    ? retained
                    : RetainedVersions.EMPTY.openVersions(
                            versions.stream().map(VersionHistory.Entry::version).toList());
        }

        Schema selectRunningSchema() {
            return schemas.get(schemaIndex);
        }

        List<String> listPartDigests() {
            return Stream.concat(Stream.of(new Version(jar, null)), listVersions(selectRetainedVersions()).stream())
                    .flatMap(version -> version.listPartDigests().stream())
                    .distinct()
                    .toList();
        }
    }

    private final Backup backup;
    private final Contents contents;

    public ApplicationArchive(Backup backup) throws IOException {
        this.backup = backup;
        this.contents = Deployment.decodeDocument(backup.readAttachment(CONTENTS_NAME), Contents.class, FORMAT_VERSION);
    }

    /** Returns the attachments for a backup of cluster. Call it after the cut, since a version can run on earlier data. */
    public static Map<String, Attachment> fetchAttachments(ClusterFile cluster) throws IOException {
        ApplicationPeers nodes = new ApplicationPeers(cluster);
        Contents contents = Contents.fetchContents(cluster, nodes);
        Map<String, Attachment> attachments = new TreeMap<>();
        attachments.put(CONTENTS_NAME, () -> Deployment.MAPPER.writeValueAsBytes(contents));
        for (String digest : contents.listPartDigests()) {
            attachments.put(PART_PREFIX + digest, () -> nodes.fetchPart(digest));
        }
        return attachments;
    }

    /** Throws ConfigurationException if the backup has no jar to install, and cluster's application cannot read it. */
    public void checkCluster(ClusterFile cluster) throws IOException {
        if (contents.jar() != null) {
            ApplicationCode.loadJar(contents.jar().readContent(this::readPart));
            return;
        }
        Schema candidate =
                Contents.fetchContents(cluster, new ApplicationPeers(cluster)).selectRunningSchema();
        List<String> problems =
                SchemaComparison.findProblems(contents.schemas(), contents.selectRunningSchema(), candidate, false);
        if (!problems.isEmpty()) {
            throw new ConfigurationException(
                    "the backup is of the bundled application, and this cluster runs an incompatible one;"
                            + " create the cluster without --application");
        }
    }

    /** Makes cluster, which must have no data of its own, run the backup's application. */
    public void installApplication(ClusterFile cluster, Consumer<String> progress) throws IOException {
        ApplicationPeers nodes = new ApplicationPeers(cluster);
        Deployment deployment = Deployment.fetchSetting(new AdminClient(cluster));
        Contents running = Contents.fetchContents(deployment, nodes);
        for (String digest : contents.listPartDigests()) {
            nodes.uploadPart(readPart(digest));
        }
        RetainedVersions retained = contents.selectRetainedVersions()
                .addUnusedVersions(nodes.fetchVersionHistory().listVersions());
        Restorer restorer = new Restorer(new HttpBackupEnvironment(cluster), backup, BackupOptions.DEFAULT);
        Deployer deployer = new Deployer(cluster, progress, restorer::requireUnfinishedRestore);
        boolean isInstalled = Objects.equals(contents.jar(), running.jar())
                && contents.schemas().equals(running.schemas())
                && deployment.listReleases().stream().allMatch(deployment.engines()::equals);
        if (contents.jar() == null || isInstalled) {
            deployer.installRetainedVersions(retained);
        } else {
            deployer.installJar(contents.jar(), contents.schemas(), contents.schemaIndex(), retained);
        }
        // Until a deploy, the nodes' histories hold the schemas.
        nodes.announceVersions(VersionHistory.EMPTY.mergeEntries(contents.versions()));
    }

    /** Returns the table from jarFile, or if that is null from the backup's application. */
    public Table<?> resolveTable(String tableName, @Nullable Path jarFile) throws IOException {
        return TableResolver.resolveTable(contents.schemas(), contents.jar(), this::readPart, tableName, jarFile);
    }

    private byte[] readPart(String digest) throws IOException {
        return backup.readAttachment(PART_PREFIX + digest);
    }
}
