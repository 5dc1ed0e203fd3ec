package io.hotshard.server.application;

import io.hotshard.server.config.ConfigurationException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.jar.Attributes;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/** The expanded content of a jar, which can be released and is then read again on demand. Thread-safe. */
final class JarEntries {
    private static final int MAX_UNCOMPRESSED_BYTES = 64 << 20;

    /** Sorted. It answers most lookups of the server's own classes without the content. */
    private final int[] nameHashes;

    private @Nullable Map<String, byte[]> pinnedEntries;
    private WeakReference<Map<String, byte[]>> cachedEntries;
    private @Nullable Callable<byte[]> jarReader;

    JarEntries(Map<String, byte[]> entriesByName) {
        nameHashes = entriesByName.keySet().stream()
                .mapToInt(String::hashCode)
                .sorted()
                .toArray();
        pinnedEntries = entriesByName;
        cachedEntries = new WeakReference<>(entriesByName);
    }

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

    synchronized byte @Nullable [] findEntry(String name) {
        if (Arrays.binarySearch(nameHashes, name.hashCode()) < 0) {
            return null;
        }
        Map<String, byte[]> entriesByName = pinnedEntries != null ? pinnedEntries : cachedEntries.get();
        if (entriesByName == null) {
            try {
                entriesByName = readEntries(Objects.requireNonNull(jarReader).call());
            } catch (Exception e) {
                throw new IllegalStateException("cannot read entry " + name + " of an earlier version's jar", e);
            }
            cachedEntries = new WeakReference<>(entriesByName);
        }
        return entriesByName.get(name);
    }

    synchronized void releaseContent(Callable<byte[]> newJarReader) {
        jarReader = newJarReader;
        pinnedEntries = null;
    }

    long getIndexBytes() {
        return (long) Integer.BYTES * nameHashes.length;
    }
}
