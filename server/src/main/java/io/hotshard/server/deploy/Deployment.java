package io.hotshard.server.deploy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.api.schema.Schema;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.deploy.VersionHistory.Version;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster-wide setting that says which version of the application each part of a node runs. The three releases
 * differ only during a deploy.
 *
 * @param revision grows with every change
 * @param schemaHistory the distinct schemas that have run, as JSON; null before the first deploy
 * @param staged the newest release, which every node has stored and loaded before any node runs it
 * @param retainedVersions the {@link RetainedVersions}, as JSON; null in format version 1
 */
record Deployment(
        int formatVersion,
        long revision,
        @Nullable Blob schemaHistory,
        Release staged,
        Release engines,
        Release frontEnds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Blob retainedVersions) {
    static final ObjectMapper MAPPER = new ObjectMapper();

    static final int FIRST_FORMAT_VERSION = 1;
    private static final int FORMAT_VERSION = 2;
    private static final Release INITIAL_RELEASE = new Release(0, null, 0);

    static final Deployment INITIAL =
            new Deployment(FIRST_FORMAT_VERSION, 0, null, INITIAL_RELEASE, INITIAL_RELEASE, INITIAL_RELEASE, null);

    /**
     * One version of the application.
     *
     * @param jar null for the application with which the cluster was created
     * @param schemaIndex the index in the schema history, once the release runs
     */
    record Release(long version, @Nullable Blob jar, int schemaIndex) {
        /** Returns the version of a release that has a jar. */
        Version toVersion() {
            return new Version(jar, null);
        }
    }

    record SchemaHistory(List<Schema> schemas) {}

    static Deployment decodeJson(byte[] json) throws IOException {
        return decodeDocument(json, Deployment.class, FORMAT_VERSION);
    }

    /** Checks formatVersion before it binds the other fields, which another version may have changed. */
    static <T> T decodeDocument(byte[] json, Class<T> type, int newestVersion) throws IOException {
        JsonNode tree = MAPPER.readTree(json);
        UnsupportedFormatException.checkVersion(
                type.getSimpleName(), tree.path("formatVersion").asInt(), FIRST_FORMAT_VERSION, newestVersion);
        return MAPPER.treeToValue(tree, type);
    }

    /** Returns the first of deployments that has the greatest revision. */
    static Deployment selectNewest(List<Deployment> deployments) {
        return Collections.max(deployments, Comparator.comparingLong(Deployment::revision));
    }

    byte[] encodeJson() throws IOException {
        return MAPPER.writeValueAsBytes(this);
    }

    /** Returns the schema history, which is empty until the first deploy switches versions. */
    List<Schema> readSchemas(Blob.PartReader reader) throws IOException {
        return schemaHistory == null
                ? List.of()
                : MAPPER.readValue(schemaHistory.readContent(reader), SchemaHistory.class)
                        .schemas();
    }

    /** Returns whether some part of a node runs the application of the node's configuration. */
    boolean usesConfiguredApplication() {
        return engines.jar() == null || frontEnds.jar() == null;
    }

    /** Returns the releases of the shards and the front ends, and the staged one. */
    List<Release> listReleases() {
        return List.of(engines, frontEnds, staged);
    }

    Deployment stageRelease(Release release) {
        return new Deployment(
                formatVersion, revision + 1, schemaHistory, release, engines, frontEnds, retainedVersions);
    }

    Deployment switchEngines(Blob newHistory, Blob newRetainedVersions) {
        return new Deployment(FORMAT_VERSION, revision + 1, newHistory, staged, staged, frontEnds, newRetainedVersions);
    }

    Deployment switchFrontEnds() {
        return new Deployment(formatVersion, revision + 1, schemaHistory, staged, engines, staged, retainedVersions);
    }

    Deployment replaceRetainedVersions(Blob newRetainedVersions) {
        return new Deployment(
                FORMAT_VERSION, revision + 1, schemaHistory, staged, engines, frontEnds, newRetainedVersions);
    }

    /** A deployment's revision is its setting's version, so the command fails after a concurrent change. */
    Command createCommand() throws IOException {
        return new Command.PutSetting(ApplicationHost.SETTING_NAME, encodeJson(), revision - 1);
    }

    /** Returns the deployment of the newest cluster state, which a node's own can lag behind. */
    static Deployment fetchSetting(AdminClient admin) throws IOException {
        SettingRecord setting = admin.findSetting(ApplicationHost.SETTING_NAME);
        return setting == null ? INITIAL : decodeJson(setting.value());
    }
}
