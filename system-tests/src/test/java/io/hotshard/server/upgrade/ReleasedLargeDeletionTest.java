package io.hotshard.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts a cluster whose leaders a1e7bf5d ends in turn, because a scheduled call deletes 350 MB of rows. */
class ReleasedLargeDeletionTest {
    @Test
    void runsScheduledDeletionAndKeepsOtherRows(@TempDir Path directory) throws Exception {
        ReleasedCluster released = ReleasedCluster.unpackArchive("a1e7bf5d/large-deletion", directory);
        assertEquals(100, released.scheduledReads().size());
        assertEquals(2, released.reads().size());
        ReleasedProcesses.checkReads(released, directory);
    }
}
