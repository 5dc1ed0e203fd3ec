package io.hotshard.transport.relay;

import io.hotshard.transport.StreamSender;
import java.util.ArrayList;
import java.util.List;

/**
 * Aligns the cycles of the busy nodes that share one relay. It holds their frames until each has sent some, so that the
 * relay writes to an owner or a client once per cycle, and not once per busy node. The answers then share packets too. With
 * a single busy node, no frame waits. See journal/design/shared-relays.md. One thread makes all calls.
 */
final class CycleBarrier {
    /** The longest time from one release to the next, if frames wait. It allows for jitter in the longest batch interval. */
    static final long MAX_CYCLE_NS = 20_000_000;

    /** A node that has sent no replies for this long is no longer awaited. */
    static final long MEMBERSHIP_TIMEOUT_NS = 50_000_000;

    /** So many bytes fill the packets of all peers. */
    static final int MAX_HELD_BYTES = 1024 * 1024;

    private static final class Member {
        long intervalNs;
        long expiryNs = Long.MIN_VALUE;
        boolean isListed;
        boolean hasHeldFrames;
    }

    private final NodeTable<Member> membersByNodeId = new NodeTable<>(nodeId -> new Member());
    private final List<Member> members = new ArrayList<>();
    private List<Runnable> heldHandlers = new ArrayList<>();
    private long heldBytes;
    private long lastReleaseNs = Long.MIN_VALUE;

    /** Reports that a leader on nodeId has sent replies, and closes a batch every intervalNs. */
    void recordReplies(int nodeId, long intervalNs, long nowNs) {
        if (intervalNs >= StreamSender.MIN_SHARED_INTERVAL_NS) {
            Member member = membersByNodeId.getValue(nodeId);
            member.intervalNs = intervalNs;
            member.expiryNs = nowNs + MEMBERSHIP_TIMEOUT_NS;
            if (!member.isListed) {
                member.isListed = true;
                members.add(member);
            }
        }
    }

    /** Runs the handler of a frame from nodeId, now or at the next release. The frames of one node keep their order. */
    void submitFrame(int nodeId, int frameBytes, Runnable handler) {
        Member member = membersByNodeId.getValue(nodeId);
        if (member.isListed && (members.size() > 1 || member.hasHeldFrames)) {
            member.hasHeldFrames = true;
            heldHandlers.add(handler);
            heldBytes += frameBytes;
        } else {
            handler.run();
        }
    }

    /** Returns when to call it again, or Long.MAX_VALUE. */
    long releaseDueFrames(long nowNs) {
        long releaseTimeNs = computeReleaseTimeNs(nowNs);
        if (releaseTimeNs > nowNs) {
            return releaseTimeNs;
        }
        releaseFrames(nowNs);
        return Long.MAX_VALUE;
    }

    void releaseFrames(long nowNs) {
        List<Runnable> handlers = heldHandlers;
        heldHandlers = new ArrayList<>();
        heldBytes = 0;
        lastReleaseNs = nowNs;
        members.forEach(member -> member.hasHeldFrames = false);
        handlers.forEach(Runnable::run);
    }

    private long computeReleaseTimeNs(long nowNs) {
        boolean isComplete = true;
        long maxIntervalNs = 0;
        for (int index = members.size() - 1; index >= 0; index--) {
            Member member = members.get(index);
            if (nowNs >= member.expiryNs && !member.hasHeldFrames) {
                member.isListed = false;
                members.remove(index);
            } else {
                isComplete &= member.hasHeldFrames;
                maxIntervalNs = Math.max(maxIntervalNs, member.intervalNs);
            }
        }
        if (heldHandlers.isEmpty()) {
            return Long.MAX_VALUE;
        }
        return isComplete || heldBytes >= MAX_HELD_BYTES
                ? nowNs
                : lastReleaseNs + Math.min(maxIntervalNs * 5 / 4, MAX_CYCLE_NS);
    }
}
