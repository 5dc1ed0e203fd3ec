package io.hotshard.server.application;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarFile;

/**
 * Selects the versioned entries of a multi-release jar. A stored jar must run the same classes on every node and in every
 * release, so the selection depends only on its bytes: it gets a marker when it enters the cluster, and one that an
 * earlier release stored has none.
 */
public final class MultiReleaseJars {
    /** The oldest Java that runs a node. A later release needs another marker, and must still accept this one. */
    private static final int JAVA_RELEASE = 25;

    /** Follows the last record of the ZIP format. */
    private static final byte[] MARKER =
            ("\nHotshard-Java-Release: " + JAVA_RELEASE + "\n").getBytes(StandardCharsets.US_ASCII);

    private MultiReleaseJars() {}

    /** Returns jar with the marker if it is a multi-release jar, and otherwise unchanged. */
    public static byte[] enableVersions(byte[] jar) throws IOException {
        if (hasMarker(jar)) {
            return jar;
        }
        Attributes attributes =
                JarEntries.parseManifest(JarEntries.readEntries(jar).get(JarFile.MANIFEST_NAME));
        return Boolean.parseBoolean(attributes.getValue(Attributes.Name.MULTI_RELEASE))
                ? ByteBuffer.allocate(jar.length + MARKER.length)
                        .put(jar)
                        .put(MARKER)
                        .array()
                : jar;
    }

    /** Undoes {@link #enableVersions}. */
    public static byte[] removeMarker(byte[] jar) {
        return hasMarker(jar) ? Arrays.copyOf(jar, jar.length - MARKER.length) : jar;
    }

    /** Replaces each of entriesByName, which is the content of jar, with its latest version if jar has the marker. */
    static void selectVersions(byte[] jar, Map<String, byte[]> entriesByName) {
        if (!hasMarker(jar)) {
            return;
        }
        Map<String, byte[]> storedEntriesByName = Map.copyOf(entriesByName);
        for (int release = JarFile.baseVersion().feature(); release <= JAVA_RELEASE; release++) {
            String prefix = "META-INF/versions/" + release + "/";
            storedEntriesByName.forEach((name, content) -> {
                if (name.startsWith(prefix) && !name.startsWith("META-INF/", prefix.length())) {
                    entriesByName.put(name.substring(prefix.length()), content);
                }
            });
        }
    }

    private static boolean hasMarker(byte[] jar) {
        return jar.length >= MARKER.length
                && Arrays.equals(jar, jar.length - MARKER.length, jar.length, MARKER, 0, MARKER.length);
    }
}
