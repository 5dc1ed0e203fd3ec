package io.hotshard.transport.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Identical reads that one call answers. Each member, an M, stands for one caller. */
public final class ReadGroup<M> {
    private final ReadKey key;
    private final boolean isPoll;
    private final List<M> members = new ArrayList<>(1);
    private long deadlineNs = Long.MIN_VALUE;
    private boolean wasSent;
    private @Nullable LongConsumer deadlineListener;

    long firstSentNs;

    /** The reads of the key that arrived after this group was sent. */
    @Nullable
    ReadGroup<M> successor;

    /** The queue of a {@link ReadBudget} to which this group is charged. */
    ReadBudget<M>.@Nullable Lane lane;

    ReadGroup(ReadKey key, boolean isPoll) {
        this.key = key;
        this.isPoll = isPoll;
    }

    public ReadKey getKey() {
        return key;
    }

    /** Returns whether the first member is a watch's poll. */
    public boolean isPoll() {
        return isPoll;
    }

    /** The caller may remove members. */
    public List<M> getMembers() {
        return members;
    }

    /** Returns the latest deadline of any member. */
    public long getDeadlineNs() {
        return deadlineNs;
    }

    /** listener gets the deadline whenever a member joins. */
    public void setDeadlineListener(LongConsumer listener) {
        deadlineListener = listener;
    }

    /** Tells the budget that released this group, if any, the size of its result. */
    public void recordResult(int byteCount) {
        if (lane != null) {
            lane.recordResult(byteCount);
        }
    }

    public boolean wasSent() {
        return wasSent;
    }

    /** Must precede the group's first attempt. A retry does not undo it, since the earlier attempt can still be answered. */
    public void markSent(long nowNs) {
        firstSentNs = wasSent ? firstSentNs : nowNs;
        wasSent = true;
    }

    void addMember(M member, long memberDeadlineNs) {
        members.add(member);
        deadlineNs = Math.max(deadlineNs, memberDeadlineNs);
        if (deadlineListener != null) {
            deadlineListener.accept(deadlineNs);
        }
    }
}
