package io.hotshard.server.warmup;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupMessage.CloseSession;
import io.hotshard.cluster.backup.BackupMessage.GetBarrier;
import io.hotshard.cluster.backup.BackupMessage.GetLoad;
import io.hotshard.cluster.backup.BackupMessage.OpenSession;
import io.hotshard.cluster.backup.BackupMessage.ReadLog;
import io.hotshard.cluster.backup.BackupMessage.ReadScan;
import io.hotshard.cluster.backup.BackupMessage.ScanChunk;
import io.hotshard.cluster.backup.BackupMessage.SessionStart;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.server.backup.HttpBackupEnvironment;
import java.io.IOException;

/**
 * Sends the requests of a backup to scratch replicas, and discards the replies. A process's first such requests link
 * their call sites on the replica's loop, which takes about 20 ms. The real BackupWriter would add its own sink types
 * to the JIT's profile of the code that applies batches.
 */
final class WarmUpBackup {
    private static final long SESSION_ID = 1;
    private static final int CHUNK_BYTES = BackupOptions.DEFAULT.chunkBytes();
    /** Generated calls can write any number of rows. */
    private static final int MAX_CHUNKS_PER_REPLICA = 16;

    private final ClusterFile cluster;
    private final BackupEnvironment environment;

    WarmUpBackup(ClusterFile cluster) {
        this.cluster = cluster;
        this.environment = new HttpBackupEnvironment(cluster);
    }

    /** Reads shardId from every node, and returns the number of scanned rows. Blocks. */
    long readShard(int shardId) throws IOException {
        long rowCount = 0;
        for (ClusterFile.Node node : cluster.nodes()) {
            environment.sendRequest(node.id(), shardId, new GetLoad());
            if (environment.sendRequest(node.id(), shardId, new OpenSession(SESSION_ID))
                    instanceof SessionStart start) {
                rowCount += scanReplica(node.id(), shardId);
                long afterIndex = start.position().index() - 1;
                environment.sendRequest(node.id(), shardId, new ReadLog(SESSION_ID, afterIndex, CHUNK_BYTES));
                environment.sendRequest(node.id(), shardId, new GetBarrier());
                environment.sendRequest(node.id(), shardId, new CloseSession(SESSION_ID));
            }
        }
        return rowCount;
    }

    private long scanReplica(int nodeId, int shardId) throws IOException {
        long rowCount = 0;
        for (int sequence = 0; sequence < MAX_CHUNKS_PER_REPLICA; sequence++) {
            ReadScan request = new ReadScan(SESSION_ID, sequence, CHUNK_BYTES);
            if (!(environment.sendRequest(nodeId, shardId, request) instanceof ScanChunk chunk)) {
                break;
            }
            rowCount += chunk.rowCount();
            if (chunk.isLast()) {
                break;
            }
        }
        return rowCount;
    }
}
