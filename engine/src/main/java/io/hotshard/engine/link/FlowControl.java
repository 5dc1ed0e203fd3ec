package io.hotshard.engine.link;

import io.hotshard.engine.heap.HeapAccount;
import io.hotshard.engine.heap.HeapAccounts;
import io.hotshard.engine.heap.HeapPool;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Shares a leader's part of the node's heap among its links, which take turns when it is used up.
 *
 * <p>No wait here can be part of a cycle. A sender waits for acknowledgements, which are in the frames' headers and so
 * behind no message, or for the timeout of its {@link SendWindow}. A receiver waits only for its own commits and executor.
 */
final class FlowControl {
    /** The encoded messages, from their creation until their acknowledgement. Without capacity, senders use lazy ones. */
    final HeapAccount copyAccount;

    final HeapAccount windowAccount;
    final HeapAccount receiveAccount;

    /** The links whose next segment waits for windowAccount. */
    private final SequencedSet<ShardLink> throttledLinks = new LinkedHashSet<>();

    /** The links whose next incoming message could not be applied. */
    private final SequencedSet<ShardLink> blockedLinks = new LinkedHashSet<>();

    /** The links that have dropped a segment, and wait for receiveAccount before they request it again. */
    private final SequencedSet<ShardLink> suspendedLinks = new LinkedHashSet<>();

    private @Nullable ShardLink admittedLink;

    FlowControl(HeapAccounts heap) {
        copyAccount = heap.openAccount(HeapPool.LINK_SENDS);
        windowAccount = heap.openAccount(HeapPool.LINK_SENDS);
        receiveAccount = heap.openAccount(HeapPool.LINK_RECEIVES);
    }

    /** Returns whether link may transmit a charged segment now. If not, {@link #resumeSending} flushes it later. */
    boolean tryAdmitSegment(ShardLink link) {
        if ((link == admittedLink || throttledLinks.isEmpty()) && windowAccount.hasCapacity()) {
            return true;
        }
        throttledLinks.add(link);
        return false;
    }

    void resumeSending() {
        for (int count = throttledLinks.size(); count > 0 && windowAccount.hasCapacity(); count--) {
            admittedLink = throttledLinks.removeFirst();
            admittedLink.flushFrames();
        }
        admittedLink = null;
    }

    boolean isBlocked(ShardLink link) {
        return !blockedLinks.isEmpty() && blockedLinks.contains(link);
    }

    void blockLink(ShardLink link) {
        blockedLinks.add(link);
    }

    /** A link that delivers a message, and is then blocked again, goes behind the others. */
    void resumeDelivery(LinkUser user, long nowNs) {
        if (blockedLinks.isEmpty()) {
            return;
        }
        for (ShardLink link : List.copyOf(blockedLinks)) {
            boolean hasDelivered = link.deliverMessages(user, nowNs);
            if (!link.hasDeliverableMessage()) {
                blockedLinks.remove(link);
            } else if (hasDelivered) {
                blockedLinks.addLast(link);
            }
        }
    }

    void suspendLink(ShardLink link) {
        suspendedLinks.add(link);
    }

    /** Requests about as many of the dropped bytes as receiveAccount can take. */
    void resumeReceiving() {
        long requestedBytes = 0;
        while (!suspendedLinks.isEmpty()
                && receiveAccount.hasCapacity()
                && requestedBytes <= receiveAccount.getReservedBytes()) {
            requestedBytes += suspendedLinks.removeFirst().requestDroppedSegments();
        }
    }
}
