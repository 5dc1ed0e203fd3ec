package io.hotshard.server.deploy;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster-wide setting that says which version of the application each part of a node runs. The three releases
 * differ only during a deploy.
 *
 * @param revision grows with every change
 * @param schemaHistory the distinct schemas that have run, as JSON; null before the first deploy
 * @param staged the newest release, which every node has stored and loaded before any node runs it
 */
record Deployment(
        int formatVersion,
        long revision,
        @Nullable Blob schemaHistory,
        Release staged,
        Release engines,
        Release frontEnds) {
    static final ObjectMapper MAPPER = new ObjectMapper();

    private static final int FORMAT_VERSION = 1;
    private static final Release FOUNDING_RELEASE = new Release(0, null, 0);

    static final Deployment INITIAL =
            new Deployment(FORMAT_VERSION, 0, null, FOUNDING_RELEASE, FOUNDING_RELEASE, FOUNDING_RELEASE);

    /**
     * One version of the application.
     *
     * @param jar null for the application with which the cluster was created
     * @param schemaIndex the index in the schema history, once the release runs
     */
    record Release(long version, @Nullable Blob jar, int schemaIndex) {}

    record SchemaHistory(List<Schema> schemas) {}

    static Deployment decodeJson(byte[] json) throws IOException {
        Deployment deployment = MAPPER.readValue(json, Deployment.class);
        if (deployment.formatVersion != FORMAT_VERSION) {
            throw new IOException("deployment formatVersion=" + deployment.formatVersion + " is not " + FORMAT_VERSION);
        }
        return deployment;
    }

    byte[] encodeJson() throws IOException {
        return MAPPER.writeValueAsBytes(this);
    }

    Deployment stageRelease(Release release) {
        return new Deployment(formatVersion, revision + 1, schemaHistory, release, engines, frontEnds);
    }

    Deployment switchEngines(Blob newHistory) {
        return new Deployment(formatVersion, revision + 1, newHistory, staged, staged, frontEnds);
    }

    Deployment switchFrontEnds(Blob newHistory) {
        return new Deployment(formatVersion, revision + 1, newHistory, staged, engines, staged);
    }
}
