package io.hotshard.engine.execution;

import io.hotshard.engine.call.DueCall;
import java.util.Arrays;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Divides the heap of parked scheduled calls by the shards that they await. A share is limited by the bytes that are still
 * free, so unavailable shards always leave some for the others.
 */
final class DueCallShares {
    private static final int MAX_BYTES = 16 * 1024 * 1024;
    /** A share below this size admits a call even if the heap has no capacity. */
    private static final int MIN_SHARE_BYTES = 16 * 1024;
    /** Bounds the sum of the minimum sizes. While this many shares are in use, further sets of shards have a common one. */
    private static final int MAX_SHARE_COUNT = 256;

    private static final int OVERFLOW_SHARE_ID = Integer.MIN_VALUE;

    private final Int2IntCounterMap bytesByShareId = new Int2IntCounterMap(0);
    /** Has an entry for each share that has refused a call: the bytes at which it admits a batch of them. */
    private final Int2IntCounterMap resumeBytesByShareId = new Int2IntCounterMap(-1);

    private int totalBytes;
    private boolean hasDrainedShare;

    /**
     * A set of several shards has its own share, with a negative hash as its ID, so it fills none of an available shard. Sorts
     * shardIds. Uses no stream, because the pace of a backlog is charged five times this method's duration.
     */
    static int computeShareId(int[] shardIds) {
        Arrays.sort(shardIds);
        int hash = 1;
        int distinctCount = 0;
        for (int index = 0; index < shardIds.length; index++) {
            if (index == 0 || shardIds[index] != shardIds[index - 1]) {
                hash = Hashing.hash(31 * hash + shardIds[index]);
                distinctCount++;
            }
        }
        return distinctCount == 1 ? shardIds[0] : Integer.MIN_VALUE | hash;
    }

    /**
     * Assigns call to the share, unless that is full. With isRowShared, another call awaits one of its rows, which may be
     * at an unavailable borrower, so it leaves half of the share to the owner's other rows.
     */
    boolean tryAssignShare(DueCall call, int requestedShareId, boolean isRowShared, boolean hasHeap) {
        boolean isOverflow = requestedShareId < 0
                && bytesByShareId.size() >= MAX_SHARE_COUNT
                && !bytesByShareId.containsKey(requestedShareId);
        int shareId = isOverflow ? OVERFLOW_SHARE_ID : requestedShareId;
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
