package io.hotshard.cluster;

import io.hotshard.replication.Replica;
import io.hotshard.storage.checkpoint.PositionStore;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.PrefixedDisk;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.log.SegmentedLog;
import java.io.IOException;

/**
 * An arbiter's files. Its log lacks the batches, so all their names have a prefix that no data replica reads. A replica
 * that is opened in the wrong role thus finds an empty directory.
 */
final class ArbiterFiles {
    private static final String NAME_PREFIX = "arbiter-";

    /** About the size of an entry without a payload. */
    private static final int ENTRY_BYTES = 64;

    private final Disk disk;
    private final PositionStore checkpoints;

    /** Blocks. */
    ArbiterFiles(Disk replicaDisk) throws IOException {
        disk = new PrefixedDisk(replicaDisk, NAME_PREFIX);
        checkpoints = new PositionStore(disk);
    }

    static void deleteHardState(FileSystem replicaFiles) throws IOException {
        SegmentedLog.deleteHardState(PrefixedDisk.selectFiles(replicaFiles, NAME_PREFIX));
    }

    Disk getDisk() {
        return disk;
    }

    PositionStore getCheckpoints() {
        return checkpoints;
    }

    /** Saves about one checkpoint for each segment. The first is due at once, since it can replace a damaged file. */
    void saveCheckpointIfDue(Replica replica, SegmentedLog log) {
        long checkpointIndex = checkpoints.getCheckpointPosition().index();
        long intervalEntries = checkpointIndex == 0 ? 1 : log.getSegmentBytes() / ENTRY_BYTES;
        LogPosition position = replica.getAppliedPosition();
        if (position.index() >= checkpointIndex + intervalEntries && !checkpoints.isWriting()) {
            checkpoints.saveCheckpoint(position, replica.createCheckpointMetadata(position.index()));
        }
    }
}
