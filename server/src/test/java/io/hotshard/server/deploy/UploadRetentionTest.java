package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.DeploymentAgent.DurableState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The wall clock steps ahead between the upload of a part and the deployment that names it. */
final class UploadRetentionTest {
    private static final byte[] PART = {'P', 'K'};
    private static final String DIGEST = Blob.computeDigest(PART);

    @TempDir
    private Path directory;

    private long monotonicNs;

    @Test
    void keepsUploadForRetentionDespiteClockStep() throws IOException {
        ApplicationFiles files = new ApplicationFiles(directory, () -> monotonicNs);
        files.storeUpload(PART);
        // This is the file's age after a step of twice UPLOAD_RETENTION.
        Instant uploadTime = Instant.now().minus(ApplicationFiles.UPLOAD_RETENTION.multipliedBy(2));
        Files.setLastModifiedTime(directory.resolve(DIGEST), FileTime.from(uploadTime));
        files.writeState(DurableState.EMPTY);

        monotonicNs += ApplicationFiles.UPLOAD_RETENTION.toNanos() - 1;
        files.deleteUnusedParts(Set.of());
        assertTrue(files.containsPart(DIGEST), "the part was deleted before UPLOAD_RETENTION had elapsed");

        monotonicNs++;
        files.deleteUnusedParts(Set.of());
        assertFalse(files.containsPart(DIGEST), "the part is stored after UPLOAD_RETENTION has elapsed");
    }
}
