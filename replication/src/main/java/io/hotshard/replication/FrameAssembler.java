package io.hotshard.replication;

import io.hotshard.replication.Message.Fragment;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Joins the fragments of a {@link FrameSender}. An incomplete frame counts as lost once a later one has begun. */
final class FrameAssembler {
    private final Set<Integer> receivedOffsets = new HashSet<>();
    private long lastSequence;
    private long frameId;
    private byte @Nullable [] frame;
    private int receivedBytes;

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns the frame that fragment completes, or null. */
    byte @Nullable [] addFragment(Fragment fragment) {
        lastSequence = Math.max(lastSequence, fragment.sequence());
        if (fragment.frameId() > frameId) {
            frameId = fragment.frameId();
            frame = new byte[fragment.frameBytes()];
            receivedOffsets.clear();
            receivedBytes = 0;
        }
        byte[] target = frame;
        if (target == null
                || fragment.frameId() != frameId
                || fragment.frameBytes() != target.length
                || !receivedOffsets.add(fragment.offset())) {
            return null;
        }
        System.arraycopy(fragment.bytes(), 0, target, fragment.offset(), fragment.bytes().length);
        receivedBytes += fragment.bytes().length;
        if (receivedBytes < target.length) {
            return null;
        }
        frame = null;
        return target;
    }
}
