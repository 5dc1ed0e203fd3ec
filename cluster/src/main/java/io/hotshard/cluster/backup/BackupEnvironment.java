package io.hotshard.cluster.backup;

import io.hotshard.protocol.Directory;
import java.io.IOException;
import java.io.InterruptedIOException;

/** Everything that the backup and restore commands use of the outside world. Methods block. Thread-safe. */
public interface BackupEnvironment extends TaskRunner {
    /** Returns a recent directory. */
    Directory fetchDirectory() throws IOException;

    /** Returns the reply of the replica of shardId on nodeId. After an IOException, it may still get the request. */
    BackupMessage sendRequest(int nodeId, int shardId, BackupMessage request) throws IOException;

    long getMonotonicNs();

    void sleepFor(long durationNs) throws InterruptedIOException;
}
