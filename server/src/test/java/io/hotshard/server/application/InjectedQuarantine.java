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
        CRC32C checksum = new CRC32C();
        new TreeMap<>(JarEntries.readEntries(Files.readAllBytes(jarFile)))
                .values()
                .forEach(checksum::update);
        long releaseId = EntryPoint.createReleaseId(0, (int) checksum.getValue());
        Objects.requireNonNull(Watchdog.getQuarantines())
                .quarantineUntilDeploy(new EntryPoint(releaseId, functionName, Phase.ARGUMENTS), "a test");
    }
}
