package io.hotshard.server.deploy;

import io.hotshard.api.Table;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.backup.Backup;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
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
    private static final int FORMAT_VERSION = 1;
    private static final String CONTENTS_NAME = "application.json";
    private static final String PART_PREFIX = "application-";

    /** jar is null for the bundled application, and schemaIndex selects the running schema. */
    record Contents(
            int formatVersion,
            @Nullable Blob jar,
            List<Schema> schemas,
            int schemaIndex,
            List<VersionHistory.Entry> versions) {
        static Contents fetchContents(ApplicationPeers nodes) throws IOException {
            Deployment deployment = nodes.fetchDeployment();
            List<VersionHistory.Entry> history = nodes.fetchVersionHistory().entries();
            VersionHistory.Entry latest = history.getFirst();
            return new Contents(
                    FORMAT_VERSION,
                    deployment.engines().jar() != null
                            ? deployment.engines().jar()
                            : latest.version().jar(),
                    nodes.fetchSchemaHistory(deployment),
                    deployment.engines().schemaIndex(),
                    history.stream()
                            .filter(entry -> entry.retainedUntilMs() >= latest.lastUseMs())
                            .toList());
        }

        Schema selectRunningSchema() {
            return schemas.get(schemaIndex);
        }

        List<String> listPartDigests() {
            return Stream.concat(
                            Stream.ofNullable(jar),
                            versions.stream()
                                    .flatMap(entry -> Stream.of(
                                            entry.version().jar(),
                                            entry.version().schema())))
                    .filter(Objects::nonNull)
                    .flatMap(blob -> blob.partDigests().stream())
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
    public static Map<String, byte[]> fetchAttachments(ClusterFile cluster) throws IOException {
        ApplicationPeers nodes = new ApplicationPeers(cluster);
        Contents contents = Contents.fetchContents(nodes);
        Map<String, byte[]> attachments = new TreeMap<>();
        attachments.put(CONTENTS_NAME, Deployment.MAPPER.writeValueAsBytes(contents));
        for (String digest : contents.listPartDigests()) {
            attachments.put(PART_PREFIX + digest, nodes.fetchPart(digest));
        }
        return attachments;
    }

    /** Throws ConfigurationException if the backup has no jar to install, and cluster's application cannot read it. */
    public void checkCluster(ClusterFile cluster) throws IOException {
        if (contents.jar() != null) {
            ApplicationCode.loadJar(contents.jar().readContent(this::readPart));
            return;
        }
        Schema candidate = Contents.fetchContents(new ApplicationPeers(cluster)).selectRunningSchema();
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
        Contents running = Contents.fetchContents(nodes);
        for (String digest : contents.listPartDigests()) {
            nodes.uploadPart(readPart(digest));
        }
        if (contents.jar() != null
                && !(contents.jar().equals(running.jar()) && contents.schemas().equals(running.schemas()))) {
            new Deployer(cluster, progress).installJar(contents.jar(), contents.schemas(), contents.schemaIndex());
        }
        nodes.announceVersionsToAll(VersionHistory.EMPTY.mergeEntries(contents.versions()));
    }

    /** Returns the table from jarFile, or if that is null from the backup's application. */
    public Table<?> resolveTable(String tableName, @Nullable Path jarFile) throws IOException {
        return TableResolver.resolveTable(contents.schemas(), contents.jar(), this::readPart, tableName, jarFile);
    }

    private byte[] readPart(String digest) throws IOException {
        return backup.readAttachment(PART_PREFIX + digest);
    }
}
