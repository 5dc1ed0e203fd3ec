package io.hotshard.transport.read;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ReadLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/**
 * Paces one sender's read groups to one shard, so that they leave the leader to its writes. A held group still gains members.
 *
 * <p>Each function has a lane for each {@link Kind}. The lanes that hold groups divide the budget equally, so a flood of
 * one kind of read delays no other. A lane is first-in first-out, and a key has one started group, so keys are served
 * round-robin. See journal/design/read-budget.md.
 */
public final class ReadBudget<M> {
    /** A result of this size costs the leader about as much as ten small calls. */
    public static final int LARGE_REPLY_BYTES = 4096;

    /** The large results of all senders together, while the shard has at least BUSY_WRITES_PER_SECOND. */
    public static final int LARGE_BYTES_PER_SECOND = 2 * 1024 * 1024;

    /** The polls and repeated reads of all relays together. */
    public static final int RELAYED_READS_PER_SECOND = 5_000;

    /** Below this rate of writes, the budgets for large and for repeated reads grow in inverse proportion to it. */
    public static final int BUSY_WRITES_PER_SECOND = 16_000;

    public static final CallError REFUSAL = new CallError(
            ErrorCode.OVERLOADED,
            Outcome.NOT_APPLIED,
            "the reads of this function exceed the budget that the shard's writes leave them",
            200,
            Frames.NO_NODE,
            0);

    private static final double NS_PER_SECOND = 1e9;
    /** The unused budget of this period remains available. */
    private static final long MAX_SAVED_NS = 100_000_000;

    private static final long MAX_WAIT_NS = 1_000_000_000;
    /** Held reads count toward a client's maxPendingCalls, which its writes need too. */
    private static final int MAX_HELD_GROUPS_PER_LANE = 4096;

    private static final int AVERAGED_REPLY_COUNT = 8;

    /** Neither method may call the budget. */
    public interface Sender<M> {
        void sendGroup(ReadGroup<M> group);

        /** The group would wait too long, so its members must get {@link #REFUSAL}. */
        void refuseGroup(ReadGroup<M> group);
    }

    private enum Kind {
        POLL,
        REPEATED,
        SINGLE
    }

    final class Lane {
        private final int functionId;
        private final Kind kind;
        private final Deque<ReadGroup<M>> heldGroups = new ArrayDeque<>(0);
        private int meanReplyBytes;
        /** Each group advances it by its cost, and none is released while it is in the future. */
        private long nextReleaseNs = Long.MIN_VALUE;

        private Lane(int functionId, Kind kind) {
            this.functionId = functionId;
            this.kind = kind;
        }

        void recordResult(int byteCount) {
            meanReplyBytes += (byteCount - meanReplyBytes) / (meanReplyBytes == 0 ? 1 : AVERAGED_REPLY_COUNT);
            unreportedLargeBytes += byteCount >= LARGE_REPLY_BYTES ? byteCount : 0;
        }
    }

    private final Supplier<ReadLimits> limitSupplier;
    private final List<Lane> lanes = new ArrayList<>(0);
    private final List<Lane> holdingLanes = new ArrayList<>(0);
    private final int relayCount;
    private long unreportedLargeBytes;

    /**
     * Creates a budget.
     *
     * @param limitSupplier returns the limits in the destination's last status
     * @param relayCount the number of the shard's relays if the sender is one of them, and otherwise 0
     */
    public ReadBudget(Supplier<ReadLimits> limitSupplier, int relayCount) {
        this.limitSupplier = limitSupplier;
        this.relayCount = relayCount;
    }

    /** Sends group, refuses it, or holds it for {@link #releaseGroups}. It can also release or refuse other groups. */
    public void offerGroup(ReadGroup<M> group, long nowNs, Sender<M> sender) {
        Lane lane = ensureLane(group);
        group.lane = lane;
        // A sender can offer many groups between two polls, and must not hold them while their budget is unused.
        releaseLane(lane, nowNs, sender);
        long costNs = computeCostNs(lane);
        int heldCount = lane.heldGroups.size();
        if (heldCount == 0 && tryChargeLane(lane, costNs, nowNs)) {
            sender.sendGroup(group);
        } else if (heldCount >= MAX_HELD_GROUPS_PER_LANE
                || heldCount * costNs > Math.min(MAX_WAIT_NS, Math.max(0, group.getDeadlineNs() - nowNs) / 2)) {
            sender.refuseGroup(group);
        } else {
            lane.heldGroups.add(group);
            if (heldCount == 0) {
                holdingLanes.add(lane);
            }
        }
    }

    /** Sends the held groups that are due. */
    public void releaseGroups(long nowNs, Sender<M> sender) {
        for (int index = holdingLanes.size() - 1; index >= 0; index--) {
            releaseLane(holdingLanes.get(index), nowNs, sender);
        }
    }

    /** Returns whether a read of functionId that is neither a poll nor repeated can have to wait. */
    public boolean limitsSingleReads(int functionId) {
        return computeCostNs(ensureLane(functionId, Kind.SINGLE)) > 0;
    }

    public boolean hasHeldGroups() {
        return !holdingLanes.isEmpty();
    }

    /** Returns when to call {@link #releaseGroups}, or Long.MAX_VALUE. */
    public long getNextReleaseNs() {
        long nextNs = Long.MAX_VALUE;
        for (Lane lane : holdingLanes) {
            nextNs = Math.min(nextNs, lane.nextReleaseNs);
        }
        return nextNs;
    }

    /** Returns the bytes of the large results since the last call of this method. */
    public int takeLargeReplyBytes() {
        int byteCount = (int) Math.min(Integer.MAX_VALUE, unreportedLargeBytes);
        unreportedLargeBytes = 0;
        return byteCount;
    }

    private void releaseLane(Lane lane, long nowNs, Sender<M> sender) {
        if (lane.heldGroups.isEmpty()) {
            return;
        }
        long costNs = computeCostNs(lane);
        while (!lane.heldGroups.isEmpty() && tryChargeLane(lane, costNs, nowNs)) {
            sender.sendGroup(lane.heldGroups.removeFirst());
        }
        // The budget can have shrunk since these groups were admitted.
        while ((lane.heldGroups.size() - 1) * costNs > MAX_WAIT_NS) {
            sender.refuseGroup(lane.heldGroups.removeLast());
        }
        if (lane.heldGroups.isEmpty()) {
            holdingLanes.remove(lane);
        }
    }

    private boolean tryChargeLane(Lane lane, long costNs, long nowNs) {
        if (lane.nextReleaseNs > nowNs && costNs > 0) {
            return false;
        }
        lane.nextReleaseNs = Math.max(lane.nextReleaseNs, nowNs - MAX_SAVED_NS) + costNs;
        return true;
    }

    /** Returns the least mean time between two groups of lane. */
    private long computeCostNs(Lane lane) {
        ReadLimits limits = limitSupplier.get();
        double writeLoad = Math.min(1, (double) limits.writesPerSecond() / BUSY_WRITES_PER_SECOND);
        double seconds = limits.maxReadsPerSecond() > 0 ? 1.0 / limits.maxReadsPerSecond() : 0;
        if (lane.kind != Kind.SINGLE) {
            double load = lane.kind == Kind.POLL ? 1 : writeLoad;
            seconds = Math.max(seconds, load * relayCount / RELAYED_READS_PER_SECOND);
        }
        if (lane.meanReplyBytes >= LARGE_REPLY_BYTES) {
            int readerCount = Math.max(1, limits.largeReaderCount());
            seconds = Math.max(seconds, writeLoad * readerCount * lane.meanReplyBytes / LARGE_BYTES_PER_SECOND);
        }
        int laneCount = holdingLanes.size() + (lane.heldGroups.isEmpty() ? 1 : 0);
        return Math.min(MAX_WAIT_NS, (long) (seconds * NS_PER_SECOND * laneCount));
    }

    private Lane ensureLane(ReadGroup<M> group) {
        Kind kind = group.isPoll() ? Kind.POLL : group.getMembers().size() > 1 ? Kind.REPEATED : Kind.SINGLE;
        return ensureLane(group.getKey().functionId(), kind);
    }

    private Lane ensureLane(int functionId, Kind kind) {
        for (int index = 0; index < lanes.size(); index++) {
            Lane lane = lanes.get(index);
            if (lane.functionId == functionId && lane.kind == kind) {
                return lane;
            }
        }
        lanes.add(new Lane(functionId, kind));
        return lanes.get(lanes.size() - 1);
    }
}
