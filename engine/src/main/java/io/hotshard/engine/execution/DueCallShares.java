package io.hotshard.engine.execution;

import io.hotshard.engine.call.DueCall;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Divides the heap of parked scheduled calls by the shards that they await. A share is limited by the bytes that are still
 * free, so unavailable shards always leave some for the others.
 */
final class DueCallShares {
    private static final int MAX_BYTES = 16 * 1024 * 1024;
    /** A share below this size admits a call even if the heap has no capacity. */
    private static final int MIN_SHARE_BYTES = 16 * 1024;
    /** Calls that await several shards use one of these shares, since they must not fill that of an available shard. */
    private static final int COMBINED_SHARE_COUNT = 61;

    private final Int2IntCounterMap bytesByShareId = new Int2IntCounterMap(0);
    /** Has an entry for each share that has refused a call: the bytes at which it admits a batch of them. */
    private final Int2IntCounterMap resumeBytesByShareId = new Int2IntCounterMap(-1);

    private int totalBytes;
    private boolean hasDrainedShare;

    static int computeShareId(IntStream awaitedShardIds) {
        int[] shardIds = awaitedShardIds.distinct().toArray();
        return shardIds.length == 1
                ? shardIds[0]
                : Integer.MIN_VALUE + Math.floorMod(IntStream.of(shardIds).sum(), COMBINED_SHARE_COUNT);
    }

    /**
     * Assigns call to the share, unless that is full. With isRowShared, another call awaits one of its rows, which may be
     * at an unavailable borrower, so it leaves half of the share to the owner's other rows.
     */
    boolean tryAssignShare(DueCall call, int shareId, boolean isRowShared, boolean hasHeap) {
        if (call.isParked() && call.shareId == shareId) {
            return true;
        }
        int shareBytes = bytesByShareId.get(shareId);
        int maxBytes = Math.max(MIN_SHARE_BYTES, hasHeap ? MAX_BYTES - totalBytes : 0);
        if (shareBytes >= (isRowShared ? maxBytes / 2 : maxBytes)) {
            resumeBytesByShareId.put(shareId, shareBytes / 2);
            return false;
        }
        addBytes(call.shareId, -call.parkedHeapBytes);
        call.shareId = shareId;
        addBytes(shareId, call.parkedHeapBytes);
        return true;
    }

    void addBytes(int shareId, int byteCount) {
        totalBytes += byteCount;
        int shareBytes = bytesByShareId.addAndGet(shareId, byteCount);
        if (byteCount < 0 && shareBytes <= resumeBytesByShareId.get(shareId)) {
            resumeBytesByShareId.remove(shareId);
            hasDrainedShare = true;
        }
    }

    /** Returns whether a share that has refused calls has got capacity since the previous poll. */
    boolean pollDrainedShare() {
        boolean hadDrainedShare = hasDrainedShare;
        hasDrainedShare = false;
        return hadDrainedShare;
    }
}
