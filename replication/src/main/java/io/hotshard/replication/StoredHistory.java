package io.hotshard.replication;

import io.hotshard.storage.checkpoint.CheckpointStart;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogSummary;
import java.io.IOException;

/** What a replica's files record of its commits and configurations. The replica need not be open. */
public final class StoredHistory {
    private final LogSummary log;
    private final CheckpointStart checkpoint;
    private final HardState hardState;

    private StoredHistory(LogSummary log, CheckpointStart checkpoint) {
        this.log = log;
        this.checkpoint = checkpoint;
        byte[] hardStateBytes = log.hardState();
        hardState = hardStateBytes == null ? HardState.MISSING : HardState.decodeBytes(hardStateBytes);
    }

    /** Blocks, but needs neither disk space nor row memory. */
    public static StoredHistory readFrom(FileSystem files) throws IOException {
        // In this order, the checkpoint covers the segments that an open replica has compacted meanwhile.
        LogSummary log = LogSummary.readFrom(files);
        return new StoredHistory(log, CheckpointStart.readFrom(files));
    }

    /** Returns the version of the last configuration, committed or not. Throws IOException if damage leaves it unknown. */
    public long getMembershipVersion() throws IOException {
        return getConfiguration(Long.MAX_VALUE).version();
    }

    long getCommitIndex() {
        return Math.max(log.commitIndex(), checkpoint.index());
    }

    CommitPoint getVerifiedPoint() {
        return hardState.verifiedPoint();
    }

    /** Returns the configuration in effect at index, which must not precede the checkpoint. */
    Configuration getConfiguration(long index) throws IOException {
        for (LogEntry entry : log.pinnedEntries().reversed()) {
            if (entry.index() <= index && entry.index() > checkpoint.index()) {
                return Configuration.decodeBytes(entry.payload());
            }
        }
        if (log.startIndex() > checkpoint.index()) {
            throw new IOException("the configuration at index=" + index + " is unknown, because the log's startIndex="
                    + log.startIndex() + " exceeds checkpointIndex=" + checkpoint.index());
        }
        byte[] metadata = checkpoint.metadata();
        return metadata == null ? hardState.initialConfiguration() : Configuration.decodeBytes(metadata);
    }
}
