package io.hotshard.transport.relay;

import io.hotshard.transport.ResponseRound;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides when a relay answers a busy node. That node sends replies for clients and frames for owners in one packet. The
 * relay waits for the round trips of both, so that the calls and the grants return in one packet too. See
 * journal/design/loan-cycle.md. One thread makes all calls.
 */
final class Uplinks {
    /** The longest wait of an owner's answer for the other answers of its round, and for the calls. */
    static final long MAX_GATHER_NS = 4_000_000;

    /** A frame that has missed its round waits for the next, unless none has ended for this long. */
    static final long MIN_LATE_INTERVAL_NS = 16_000_000;

    /** It then waits this long for other such frames. */
    static final long LATE_GATHER_NS = 2_000_000;

    /**
     * From this batch interval on, the owners' frames leave only with the calls. A second packet in one cycle would cost the leader
     * two, since Linux acknowledges every second one.
     */
    static final long MIN_BURST_INTERVAL_NS = 8_000_000;

    private static final class Uplink {
        final int nodeId;
        final ResponseRound owners = new ResponseRound();
        final List<byte[]> callFrames = new ArrayList<>();
        boolean isRoundOpen;

        /** Whether clients have been answered since the last burst of calls. */
        boolean expectsCalls;

        /** The latest time to send the waiting frames, or Long.MAX_VALUE if there are none. */
        long deadlineNs = Long.MAX_VALUE;

        long lastSendNs = Long.MIN_VALUE;
        long intervalNs;

        /** Until this time the next burst of calls is expected, and link frames wait for it. */
        long burstDeadlineNs = Long.MIN_VALUE;

        Uplink(int nodeId) {
            this.nodeId = nodeId;
        }

        long getSendTimeNs() {
            return callFrames.isEmpty() ? Math.max(getGatherEndNs(), burstDeadlineNs) : getGatherEndNs();
        }

        private long getGatherEndNs() {
            if (isRoundOpen && owners.hasResponse()) {
                return expectsCalls ? deadlineNs : Math.min(deadlineNs, owners.getEndNs());
            }
            return callFrames.isEmpty() ? deadlineNs : Long.MIN_VALUE;
        }
    }

    private final RelayContext context;
    private final MergedStreams streams;
    private final NodeTable<Uplink> uplinks = new NodeTable<>(Uplink::new);
    private final List<Uplink> waitingUplinks = new ArrayList<>();

    Uplinks(RelayContext context, MergedStreams streams) {
        this.context = context;
        this.streams = streams;
    }

    /** Reports that nodeId has sent frameCount frames for owners. A round that has answers waiting ends first. */
    void startRound(int nodeId, int frameCount, long nowNs) {
        Uplink uplink = uplinks.getValue(nodeId);
        if (!uplink.isRoundOpen || !uplink.owners.hasResponse()) {
            uplink.isRoundOpen = true;
            uplink.owners.startRound(frameCount, nowNs);
        }
    }

    /** Reports that nodeId has sent replies for clients, and closes a batch every intervalNs. */
    void expectCalls(int nodeId, long intervalNs) {
        Uplink uplink = uplinks.getValue(nodeId);
        uplink.intervalNs = intervalNs;
        uplink.expectsCalls = true;
    }

    void addLinkFrame(int nodeId, RoutedLinkFrame frame, long nowNs) {
        Uplink uplink = uplinks.getValue(nodeId);
        streams.holdFrame(nodeId, frame, nowNs);
        if (uplink.isRoundOpen && !uplink.owners.hasResponse() && uplink.deadlineNs != Long.MAX_VALUE) {
            // The late frames of the previous round must not end this one early.
            uplink.deadlineNs = nowNs + MAX_GATHER_NS;
        }
        uplink.owners.recordResponse(nowNs);
        limitWait(
                uplink,
                uplink.isRoundOpen
                        ? nowNs + MAX_GATHER_NS
                        : Math.max(nowNs + LATE_GATHER_NS, uplink.lastSendNs + MIN_LATE_INTERVAL_NS));
    }

    void addCallFrames(int nodeId, List<byte[]> frames, long nowNs) {
        Uplink uplink = uplinks.getValue(nodeId);
        uplink.callFrames.addAll(frames);
        uplink.expectsCalls = false;
        limitWait(uplink, nowNs + MAX_GATHER_NS);
    }

    void dropCallFrames() {
        waitingUplinks.forEach(uplink -> uplink.callFrames.clear());
    }

    /** Returns when the next frames are due, or Long.MAX_VALUE. */
    long sendDueFrames(long nowNs) {
        long nextSendNs = Long.MAX_VALUE;
        for (int index = waitingUplinks.size() - 1; index >= 0; index--) {
            long sendTimeNs = waitingUplinks.get(index).getSendTimeNs();
            if (sendTimeNs <= nowNs) {
                sendFrames(waitingUplinks.remove(index), nowNs);
            } else {
                nextSendNs = Math.min(nextSendNs, sendTimeNs);
            }
        }
        return nextSendNs;
    }

    private void limitWait(Uplink uplink, long deadlineNs) {
        if (uplink.deadlineNs == Long.MAX_VALUE) {
            waitingUplinks.add(uplink);
        }
        uplink.deadlineNs = Math.min(uplink.deadlineNs, deadlineNs);
    }

    private void sendFrames(Uplink uplink, long nowNs) {
        streams.flushStream(uplink.nodeId, nowNs);
        uplink.callFrames.forEach(frame -> context.sendFrame(uplink.nodeId, frame));
        if (!uplink.callFrames.isEmpty() && uplink.intervalNs >= MIN_BURST_INTERVAL_NS) {
            uplink.burstDeadlineNs = nowNs + uplink.intervalNs * 3 / 2;
        }
        uplink.callFrames.clear();
        if (uplink.isRoundOpen && uplink.owners.hasResponse()) {
            uplink.isRoundOpen = false;
            uplink.expectsCalls = false;
        }
        uplink.deadlineNs = Long.MAX_VALUE;
        uplink.lastSendNs = nowNs;
    }
}
