package io.hotshard.transport.relay;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.transport.StreamConnection;
import io.hotshard.transport.StreamReceiver;
import io.hotshard.transport.read.ReadBudget;
import io.hotshard.transport.read.ReadGroup;
import io.hotshard.transport.read.ReadKey;
import io.hotshard.transport.read.ReadMerger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The read-only calls of one {@link ShardRelay}, from its queue to their replies. Identical ones are forwarded as one call.
 *
 * <p>A leader accepts every position of its own term. So the callers that have seen the leader's last known term share a call
 * that carries only that term, and a reply from another term makes them retry. Any other position is part of the key.
 */
final class RelayedReads implements ReadBudget.Sender<RelayedReads.Member> {
    // Estimates of the heap, besides the arguments.
    private static final int MEMBER_BYTES = 32;
    private static final int GROUP_BYTES = 256;

    private static final byte[] BUDGET_EXCEEDED = ReadBudget.REFUSAL.encodeReply();
    private static final byte[] TIMED_OUT = new CallError(
                    ErrorCode.TIMEOUT, Outcome.NOT_APPLIED, "the read timed out in the relay's queue")
            .encodeReply();
    private static final byte[] TERM_CHANGED = new CallError(
                    ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "the shard's term changed during a merged read")
            .encodeReply();

    record Member(StreamConnection client, int callId) {}

    /** The history of a key. If isWholeTerm, position stands for every position of its term. */
    private record History(HistoryPosition position, boolean isWholeTerm) {}

    private final StreamReceiver<StreamConnection> receiver;
    private final ReadBudget<Member> budget;
    private final ReadMerger<Member> merger = new ReadMerger<>(this::offerGroup);
    private final List<Queue<ReadGroup<Member>>> readyGroupsByPriority =
            List.of(new ArrayDeque<>(), new ArrayDeque<>());
    /** The groups that the budget has yet to be offered. */
    private final Queue<ReadGroup<Member>> startedGroups = new ArrayDeque<>();

    private History currentTerm = new History(HistoryPosition.NONE, false);
    private long maxBytes;
    private long usedBytes;

    RelayedReads(StreamReceiver<StreamConnection> receiver, ReadBudget<Member> budget) {
        this.receiver = receiver;
        this.budget = budget;
    }

    void setMaxBytes(long value) {
        maxBytes = value;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    /** Takes the position in a frame from the leader. */
    void setLeaderPosition(HistoryPosition position) {
        if (!position.equals(HistoryPosition.NONE) && !position.isInSameTerm(currentTerm.position())) {
            currentTerm = new History(position.withLastId(0), true);
        }
    }

    /** Takes the current call of calls, which is read-only. Returns false if it must be forwarded alone, for lack of memory. */
    boolean tryAddRead(StreamConnection client, CallFrame calls, Priority priority, long deadlineNs, long nowNs) {
        if (usedBytes + calls.getArgumentLength() >= maxBytes) {
            if (budget.hasHeldGroups()) {
                receiver.addReply(client, calls.getCallId(), BUDGET_EXCEEDED, 0, BUDGET_EXCEEDED.length);
            }
            return budget.hasHeldGroups();
        }
        HistoryPosition position = calls.getSeenPosition();
        int offset = calls.getArgumentOffset();
        ReadKey key = new ReadKey(
                calls.getFunctionId(),
                calls.getPartitionHash(),
                Arrays.copyOfRange(calls.getArray(), offset, offset + calls.getArgumentLength()),
                calls.getCallFlags(),
                priority,
                position.isInSameTerm(currentTerm.position()) ? currentTerm : new History(position, false));
        usedBytes += MEMBER_BYTES;
        merger.addRead(key, new Member(client, calls.getCallId()), calls.isPoll(), deadlineNs, nowNs);
        return true;
    }

    /** Returns an upper bound for the number of groups of priority that could be forwarded now. */
    int countStartedGroups(Priority priority) {
        return startedGroups.size() + getReadyGroups(priority).size();
    }

    /** Makes the groups ready that the budget permits. */
    void applyBudget(long nowNs) {
        budget.releaseGroups(nowNs, this);
        for (ReadGroup<Member> group; (group = startedGroups.poll()) != null; ) {
            budget.offerGroup(group, nowNs, this);
        }
    }

    @Override
    public void sendGroup(ReadGroup<Member> group) {
        getReadyGroups(group.getKey().priority()).add(group);
    }

    @Override
    public void refuseGroup(ReadGroup<Member> group) {
        answerGroup(group, BUDGET_EXCEEDED, 0, BUDGET_EXCEEDED.length);
    }

    /** Returns when to call {@link #applyBudget}, or Long.MAX_VALUE. */
    long getWakeTimeNs(long nowNs) {
        return startedGroups.isEmpty() ? budget.getNextReleaseNs() : nowNs;
    }

    int takeLargeReplyBytes() {
        return budget.takeLargeReplyBytes();
    }

    boolean hasReadyGroups(Priority priority) {
        return !getReadyGroups(priority).isEmpty();
    }

    boolean hasReadyGroups() {
        return hasReadyGroups(Priority.HIGH) || hasReadyGroups(Priority.NORMAL);
    }

    /** Returns the next group to forward, which no further read joins, or null. */
    @Nullable
    ReadGroup<Member> takeReadyGroup(Priority priority, long nowNs) {
        ReadGroup<Member> group;
        while ((group = getReadyGroups(priority).poll()) != null && group.getDeadlineNs() < nowNs) {
            answerGroup(group, TIMED_OUT, 0, TIMED_OUT.length);
        }
        if (group != null) {
            group.markSent(nowNs);
        }
        return group;
    }

    static HistoryPosition getSeenPosition(ReadGroup<Member> group) {
        return ((History) group.getKey().history()).position();
    }

    /** Passes on the reply to a forwarded group. The position of its frame must have reached {@link #setLeaderPosition}. */
    void receiveReply(ReadGroup<Member> group, byte[] reply, int offset, int length) {
        History history = (History) group.getKey().history();
        if (history.isWholeTerm() && !history.equals(currentTerm)) {
            answerGroup(group, TERM_CHANGED, 0, TERM_CHANGED.length);
            return;
        }
        if (reply[offset] == ReplyFrame.RESULT) {
            group.recordResult(length);
        }
        answerGroup(group, reply, offset, length);
    }

    /** Answers every read. None may be forwarded and unanswered, and this object must not be used again. */
    void refuseAll(CallError error) {
        byte[] reply = error.encodeReply();
        List<ReadGroup<Member>> groups = new ArrayList<>();
        merger.forEachGroup(groups::add);
        groups.forEach(group -> answerMembers(group, reply, 0, reply.length));
    }

    private void answerGroup(ReadGroup<Member> group, byte[] reply, int offset, int length) {
        merger.finishGroup(group);
        usedBytes -= computeGroupBytes(group)
                + (long) MEMBER_BYTES * group.getMembers().size();
        answerMembers(group, reply, offset, length);
    }

    private void answerMembers(ReadGroup<Member> group, byte[] reply, int offset, int length) {
        for (Member member : group.getMembers()) {
            receiver.addReply(member.client(), member.callId(), reply, offset, length);
            if (group.getKey().priority() == Priority.HIGH) {
                receiver.prioritizeAnswer(member.client());
            }
        }
    }

    private void offerGroup(ReadGroup<Member> group) {
        usedBytes += computeGroupBytes(group);
        startedGroups.add(group);
    }

    /** A successor shares the key of the group before it. */
    private static int computeGroupBytes(ReadGroup<?> group) {
        return GROUP_BYTES + group.getKey().arguments().length;
    }

    private Queue<ReadGroup<Member>> getReadyGroups(Priority priority) {
        return readyGroupsByPriority.get(priority.ordinal());
    }
}
