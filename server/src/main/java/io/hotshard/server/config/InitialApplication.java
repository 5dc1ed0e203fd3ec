package io.hotshard.server.config;

import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.Documents;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Base64;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The value of initialApplication in node.json: the compressed descriptor of the application that init got. With its
 * schema, a node can check a replaced jar although no node has the original.
 */
public final class InitialApplication {
    private static final String PREFIX = "gzip:";

    private InitialApplication() {}

    public static String encodeDescriptor(ApplicationDescriptor application) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(Documents.encodeJson(application));
        }
        return PREFIX + Base64.getEncoder().encodeToString(compressed.toByteArray());
    }

    /** Returns null if an earlier release has created the cluster. */
    public static @Nullable ApplicationDescriptor findDescriptor(NodeConfig config) {
        String text = config.initialApplication();
        if (text == null || !text.startsWith(PREFIX)) {
            return null;
        }
        try (InputStream input = new GZIPInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(text.substring(PREFIX.length()))))) {
            return Documents.decodeJson(input.readAllBytes(), ApplicationDescriptor.class);
        } catch (IOException | IllegalArgumentException e) {
            throw new ConfigurationException(
                    "initialApplication in node.json is damaged; copy it from another node", e);
        }
    }
}
