package io.hotshard.engine.link;

/**
 * Delays the repetition of a large gap for as long as its segments may need on a slow network. A frame through another
 * node can overtake them and report the gap, and each needless copy would delay all later segments.
 */
final class RetransmissionDelay {
    /** 80 Mbit/s. A lost segment of 4 MB is repeated after 0.4 s. */
    private static final long MIN_NS_PER_BYTE = 100;

    private static final long MAX_NS_PER_BYTE = 64 * MIN_NS_PER_BYTE;

    private static final int BACKOFF_FACTOR = 4;

    /** A gap of at most this size is repeated at once, and says nothing about the bandwidth. */
    private static final int MAX_SMALL_GAP_BYTES = 8 * 1024;

    /** The default timeout of a call. */
    private static final long MAX_DELAY_NS = 10_000_000_000L;

    /** The backoff ends after this long without a request for a large gap. */
    private static final long BACKOFF_TIMEOUT_NS = 10_000_000_000L;

    /** One step of the backoff is undone if a gap closes within this fraction of its delay. */
    private static final int PROMPT_ACKNOWLEDGEMENT_DIVISOR = 16;

    private static final long NO_GAP = Long.MAX_VALUE;

    /** Grows with each repetition. It outlasts the gap, since the next segments wait behind the copy. */
    private long nsPerByte = MIN_NS_PER_BYTE;

    private long gapStartSequence = NO_GAP;
    private long gapEndSequence = NO_GAP;
    private long gapBytes;

    /** The time of the gap's first request or last repetition. */
    private long startNs;

    private long backoffEndNs = Long.MIN_VALUE;

    /** Returns whether to repeat the requested segments now. The receiver renews a refused request with each probe. */
    boolean tryAdmitRepetition(long startSequence, long endSequence, long byteCount, long nowNs) {
        if (byteCount <= MAX_SMALL_GAP_BYTES) {
            return true;
        }
        if (nowNs >= backoffEndNs) {
            nsPerByte = MIN_NS_PER_BYTE;
        }
        backoffEndNs = nowNs + BACKOFF_TIMEOUT_NS;
        if (startSequence != gapStartSequence) {
            gapStartSequence = startSequence;
            startNs = nowNs;
        }
        gapEndSequence = endSequence;
        gapBytes = byteCount;
        if (nowNs - startNs < getDelayNs()) {
            return false;
        }
        startNs = nowNs;
        nsPerByte = Math.min(BACKOFF_FACTOR * nsPerByte, MAX_NS_PER_BYTE);
        return true;
    }

    void recordAcknowledgement(long acknowledgedSequence, long nowNs) {
        if (acknowledgedSequence >= gapEndSequence) {
            gapEndSequence = NO_GAP;
            if (nowNs - startNs < getDelayNs() / PROMPT_ACKNOWLEDGEMENT_DIVISOR) {
                nsPerByte = Math.max(nsPerByte / BACKOFF_FACTOR, MIN_NS_PER_BYTE);
            }
        }
    }

    private long getDelayNs() {
        return Math.min(gapBytes * nsPerByte, MAX_DELAY_NS);
    }
}
