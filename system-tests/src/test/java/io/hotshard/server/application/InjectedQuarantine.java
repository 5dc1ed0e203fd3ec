package io.hotshard.server.application;

import io.hotshard.api.FunctionMonitor.Phase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/** Quarantines code on the nodes of this process, without blocking one of their threads. */
public final class InjectedQuarantine {
    private InjectedQuarantine() {}

    /** Quarantines the argument constructor and selectors of functionName in the configured jarFile until a deploy. */
    public static void quarantineArguments(Path jarFile, String functionName) throws IOException {
        quarantineArguments(jarFile, 0, functionName);
    }

    /** Does the same for jarFile as it was deployed with version. */
    public static void quarantineArguments(Path jarFile, long version, String functionName) throws IOException {
        Objects.requireNonNull(Watchdog.getQuarantines())
                .quarantineUntilDeploy(createEntryPoint(jarFile, version, functionName), "a test");
    }

    private static EntryPoint createEntryPoint(Path jarFile, long version, String functionName) throws IOException {
        CRC32C checksum = new CRC32C();
        new TreeMap<>(JarEntries.readEntries(Files.readAllBytes(jarFile)))
                .values()
                .forEach(checksum::update);
        return new EntryPoint(
                EntryPoint.createReleaseId(version, (int) checksum.getValue()), functionName, Phase.ARGUMENTS);
    }
}
