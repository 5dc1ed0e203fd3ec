package io.hotshard.engine.link;

import io.hotshard.engine.heap.HeapAccount;

/**
 * Limits the bytes that one link has transmitted and that the other leader has not delivered yet. They may be in any
 * queue between the two, so they are charged to the node.
 */
final class SendWindow {
    /** A link can always have this many bytes in flight, and in its {@link ReceiveBuffer}. They are not charged. */
    static final int UNCHARGED_BYTES = 64 * 1024;

    private static final int MAX_BYTES = 4 * 1024 * 1024;

    /** By then the frames have left this node or are lost, and an unavailable shard must not limit the other links. */
    private static final long CHARGE_TIMEOUT_NS = 1_000_000_000;

    private static final long NOT_STARTED = Long.MAX_VALUE;

    private final HeapAccount account;
    private int bytesInFlight;
    private int chargedBytes;
    private long chargeStartNs = NOT_STARTED;
    private boolean isExpired;

    SendWindow(HeapAccount account) {
        this.account = account;
    }

    /** Returns false if only an acknowledgement can permit another segment. */
    boolean isOpen() {
        return bytesInFlight < MAX_BYTES && !isExpired;
    }

    boolean isExpired() {
        return isExpired;
    }

    /** Returns whether the other leader acknowledges the bytes in flight as soon as it has delivered them. */
    boolean awaitsAcknowledgement() {
        return needsCharge(0);
    }

    boolean needsCharge(int segmentBytes) {
        return bytesInFlight + segmentBytes > UNCHARGED_BYTES;
    }

    void addBytes(int byteCount) {
        bytesInFlight += byteCount;
        updateCharge();
    }

    /** Reports that byteCount of the bytes in flight are acknowledged or lost. */
    void removeBytes(int byteCount) {
        chargeStartNs = NOT_STARTED;
        isExpired = false;
        addBytes(-byteCount);
    }

    void removeAllBytes() {
        removeBytes(bytesInFlight);
    }

    void checkExpiry(long nowNs) {
        if (chargedBytes > 0) {
            chargeStartNs = Math.min(chargeStartNs, nowNs);
            isExpired = nowNs - chargeStartNs >= CHARGE_TIMEOUT_NS;
            updateCharge();
        }
    }

    int getChargedBytes() {
        return chargedBytes;
    }

    int getBytesInFlight() {
        return bytesInFlight;
    }

    private void updateCharge() {
        int newChargedBytes = awaitsAcknowledgement() && !isExpired ? bytesInFlight : 0;
        if (newChargedBytes != chargedBytes) {
            account.addBytes(newChargedBytes - chargedBytes);
            chargedBytes = newChargedBytes;
        }
    }
}
