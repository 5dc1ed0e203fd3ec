package io.hotshard.engine.batch;

import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Frames;
import java.util.function.IntSupplier;

/**
 * The size of the log entries that a leader may append. {@link CommitPipeline#closeBatch} enforces it.
 *
 * <p>A batch stays within it because a call or a step of a move starts only while the batch is not full, and a message or a
 * return only while it is not oversized. Each of those is bounded, and at most 4 MiB of changes of borrowed rows are
 * unlogged between them.
 */
public record EntryLimits(IntSupplier clusterVersion) {
    /** A batch with this many bytes takes no further message or return. The largest of those is a chunk of 16 MiB. */
    static final int OVERSIZED_BATCH_BYTES = 8 * 1024 * 1024;

    /** The effects of a call before V3. In V3, the limits of a write set imply at most 57 MiB. */
    public static final int MAX_V2_CALL_BYTES = 20 * 1024 * 1024;

    /** A node of release 0.4.0 needs the entry in one frame, with up to 1 MiB of earlier entries. */
    private static final int MAX_V2_ENTRY_BYTES = Frames.MAX_NODE_FRAME_BYTES - 2 * 1024 * 1024;

    public static final int MAX_V3_ENTRY_BYTES = 72 * 1024 * 1024;

    /** Returns whether a call's effects must not exceed MAX_V2_CALL_BYTES. */
    public boolean limitsCallBytes() {
        return clusterVersion.getAsInt() < ClusterVersions.V3;
    }

    /** Throws if entryBytes exceeds the limit. The replica is then reopened, and so forgets the batch. */
    void checkEntry(int shardId, int entryBytes) {
        int maxEntryBytes = limitsCallBytes() ? MAX_V2_ENTRY_BYTES : MAX_V3_ENTRY_BYTES;
        if (entryBytes > maxEntryBytes) {
            throw new IllegalStateException("the leader of shardId=" + shardId + " cannot append a batch, because"
                    + " entryBytes=" + entryBytes + " exceeds maxEntryBytes=" + maxEntryBytes);
        }
    }
}
