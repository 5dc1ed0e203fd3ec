package io.hotshard.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Starts processes with the default heap on a cluster that a1e7bf5d cannot start. 460 MB of acknowledged rows are only in
 * their borrower's outbox, and scheduled calls of a third shard borrow them all.
 */
class ReleasedLargeLoansTest {
    @Test
    void returnsLargeOutboxAndRunsScheduledCallsThatBorrowItsRows(@TempDir Path directory) throws Exception {
        ReleasedCluster released = ReleasedCluster.unpackArchive("a1e7bf5d/large-loans", directory);
        assertEquals(120, released.reads().size());
        // The tally counts each intact row once.
        assertEquals(1, released.scheduledReads().size());
        ReleasedProcesses.checkReads(released, directory);
    }
}
