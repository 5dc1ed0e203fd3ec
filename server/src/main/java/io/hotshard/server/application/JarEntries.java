package io.hotshard.server.application;

import io.hotshard.server.config.ConfigurationException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/** Expands a jar. */
final class JarEntries {
    private static final int MAX_UNCOMPRESSED_BYTES = 64 << 20;

    private JarEntries() {}

    static Map<String, byte[]> readEntries(byte[] jar) throws IOException {
        Map<String, byte[]> entriesByName = new HashMap<>();
        int remainingBytes = MAX_UNCOMPRESSED_BYTES;
        try (ZipInputStream input = new ZipInputStream(new ByteArrayInputStream(jar))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                byte[] content = input.readNBytes(remainingBytes + 1);
                remainingBytes -= content.length;
                if (remainingBytes < 0) {
                    throw new ConfigurationException(
                            "the jar expands to more than " + MAX_UNCOMPRESSED_BYTES + " bytes");
                }
                entriesByName.put(entry.getName(), content);
            }
        }
        MultiReleaseJars.selectVersions(jar, entriesByName);
        return entriesByName;
    }

    /** Returns the main attributes. A jar needs no manifest, so one that is absent or malformed has none. */
    static Attributes parseManifest(byte @Nullable [] manifest) {
        try {
            return manifest == null
                    ? new Attributes()
                    : new Manifest(new ByteArrayInputStream(manifest)).getMainAttributes();
        } catch (IOException _) {
            return new Attributes();
        }
    }
}
