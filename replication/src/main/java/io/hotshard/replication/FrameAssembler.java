package io.hotshard.replication;

import io.hotshard.replication.Message.Fragment;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Joins the fragments of a {@link FrameSender}. An incomplete frame counts as lost once a later one has begun. A frame has
 * no maximum size, because a refused entry could never be replicated, so it is allocated only once all of it has arrived.
 */
final class FrameAssembler {
    private static final int NO_FRAME = -1;

    private final Map<Integer, byte[]> fragmentsByOffset = new HashMap<>();
    private long lastSequence;
    private long frameId;
    private int frameBytes = NO_FRAME;
    private long receivedBytes;

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns the frame that fragment completes, or null. */
    byte @Nullable [] addFragment(Fragment fragment) {
        lastSequence = Math.max(lastSequence, fragment.sequence());
        if (fragment.frameId() > frameId) {
            frameId = fragment.frameId();
            frameBytes = fragment.frameBytes();
            fragmentsByOffset.clear();
            receivedBytes = 0;
        }
        if (fragment.frameId() != frameId
                || fragment.frameBytes() != frameBytes
                || fragmentsByOffset.putIfAbsent(fragment.offset(), fragment.bytes()) != null) {
            return null;
        }
        receivedBytes += fragment.bytes().length;
        if (receivedBytes < frameBytes) {
            return null;
        }
        byte[] frame = new byte[frameBytes];
        fragmentsByOffset.forEach((offset, bytes) -> System.arraycopy(bytes, 0, frame, offset, bytes.length));
        fragmentsByOffset.clear();
        frameBytes = NO_FRAME;
        return frame;
    }
}
