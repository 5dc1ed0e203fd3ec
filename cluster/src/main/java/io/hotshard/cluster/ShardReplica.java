package io.hotshard.cluster;

import io.hotshard.api.Catalog;
import io.hotshard.engine.ClientConnection;
import io.hotshard.protocol.Directory;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;

/**
 * One shard's replica on one node: the unit that a server or a simulator drives. After {@link #open}, one thread
 * makes all calls and no call blocks. A malformed frame throws MalformedDataException and changes nothing. After any
 * other exception, close the replica and open it again.
 */
public final class ShardReplica implements AutoCloseable {
    /** Marks an empty directory as a founding replica of a new cluster. Without this, it rejoins through a leader. */
    public static void format(FileSystem files) throws IOException {
        throw new UnsupportedOperationException();
    }

    /** Loads the replica from its files. Blocks, submits no disk task, and can run on any thread. */
    public static ShardReplica open(
            int nodeId,
            int shardId,
            Directory directory,
            Catalog catalog,
            ShardOptions options,
            ShardEnvironment environment)
            throws IOException {
        throw new UnsupportedOperationException();
    }

    /** Handles a REPLICATION or LOANS frame. */
    public void receivePeerFrame(int senderNodeId, byte[] frame) {}

    /** Handles a CALLS or EXPORT frame. */
    public void receiveClientFrame(ClientConnection connection, byte[] frame) {}

    /** Reports that the connection to nodeId closed. */
    public void handlePeerDisconnect(int nodeId) {}

    /**
     * Does a bounded amount of work. Call it after every group of inputs, disk completions included, and then flush
     * the network. Returns the monotonic time by which to call it again, which is in the past if work remains.
     */
    public long poll() {
        return 0;
    }

    /** Hands leadership to another replica and stops standing for election, in preparation for a shutdown. */
    public void startDraining() {}

    /** Stops executing calls for durationMs while replication continues, to rehearse a failover with a backlog. */
    public void stallExecutor(long durationMs) {}

    /** Lets this replica count as verified without proof. Acknowledged transactions can be lost. */
    public void forceVerification() {}

    public ShardStatus getStatus() {
        throw new UnsupportedOperationException();
    }

    /** Returns a digest of all rows, which is equal on replicas at one applied index. Takes time linear in the rows. */
    public long computeRowDigest() {
        return 0;
    }

    /** Frees the memory. No disk task may be running. */
    @Override
    public void close() {}
}
