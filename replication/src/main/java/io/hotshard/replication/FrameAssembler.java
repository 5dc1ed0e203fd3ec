package io.hotshard.replication;

import io.hotshard.replication.Message.Fragment;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Joins the fragments of a {@link FrameSender}. An incomplete frame counts as lost once a later one has begun. A frame has
 * no maximum size, because a refused entry could never be replicated, so it is allocated only once all of it has arrived. A
 * large one also counts as lost while those of other replicas fill the node's memory, and the leader then repeats it.
 */
final class FrameAssembler {
    private static final int NO_FRAME = -1;

    /** Ends the charge of a frame that its leader has abandoned, or that waits for a stalled disk. */
    private static final long CHARGE_TIMEOUT_NS = 5_000_000_000L;

    private final Map<Integer, byte[]> fragmentsByOffset = new HashMap<>();
    private final EntryCharge charge = new EntryCharge();
    private final ReplicaContext context;
    private long chargeDeadlineNs;
    private long lastSequence;
    private long frameId;
    private int frameBytes = NO_FRAME;
    private long receivedBytes;

    FrameAssembler(ReplicaContext context) {
        this.context = context;
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns the frame that fragment completes, or null. */
    byte @Nullable [] addFragment(Fragment fragment) {
        lastSequence = Math.max(lastSequence, fragment.sequence());
        if (fragment.frameId() > frameId) {
            frameId = fragment.frameId();
            fragmentsByOffset.clear();
            boolean isAdmitted = charge.tryChargeBytes(context.getEntryLeases().received(), fragment.frameBytes());
            frameBytes = isAdmitted ? fragment.frameBytes() : NO_FRAME;
            receivedBytes = 0;
        }
        if (fragment.frameId() != frameId
                || fragment.frameBytes() != frameBytes
                || fragmentsByOffset.putIfAbsent(fragment.offset(), fragment.bytes()) != null) {
            return null;
        }
        chargeDeadlineNs = context.getNowNs() + CHARGE_TIMEOUT_NS;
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

    void releaseFinishedFrame() {
        if (charge.isCharged()
                && (context.getNowNs() >= chargeDeadlineNs
                        || (frameBytes == NO_FRAME && context.log.getDurableIndex() >= context.log.getLastIndex()))) {
            dropFrame();
        }
    }

    void dropFrame() {
        fragmentsByOffset.clear();
        frameBytes = NO_FRAME;
        charge.releaseBytes();
    }
}
