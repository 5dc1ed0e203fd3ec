package io.hotshard.client.core;

import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.transport.read.ReadBudget;
import io.hotshard.transport.read.ReadGroup;
import io.hotshard.transport.read.ReadKey;
import io.hotshard.transport.read.ReadMerger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A client's read-only calls. They stay here until they complete, while one carrier call for each {@link ReadGroup} is routed
 * and retried. Each member keeps its own deadline, and decodes its own result.
 *
 * <p>Callers with positions of their own, such as those of an HTTP front end, share a carrier that has none. A leader accepts
 * every position of its own term, so its reply serves a caller whose position is in that term. Any other is then sent alone.
 */
final class MergedReads implements ReadBudget.Sender<FunctionCall<?>> {
    /** The operations of {@link ClientCore}. */
    interface Host {
        /** Returns the budget of the shard that serves partitionHash, or null without a directory. */
        @Nullable
        ReadBudget<FunctionCall<?>> findBudget(long partitionHash);

        void startCall(FunctionCall<?> call, long nowNs);

        void completeCall(FunctionCall<?> member, ByteReader result, long nowNs);

        /** Frees the capacity of member, ahead of its error. */
        void releaseFailedCall(FunctionCall<?> member);
    }

    /** A group doubles the cost of a read that merges with none. Beyond this many keys, only a repeated read gets one. */
    static final int MAX_UNFILTERED_KEY_COUNT = 64;

    private static final int RECENT_KEY_SLOT_COUNT = 8192;

    private final Host host;
    private final Clock clock;
    private final ReadMerger<FunctionCall<?>> merger = new ReadMerger<>(this::offerGroup);
    private final Set<ReadBudget<FunctionCall<?>>> holdingBudgets = new LinkedHashSet<>();
    private final Queue<ReadGroup<FunctionCall<?>>> refusedGroups = new ArrayDeque<>();

    /** A direct-mapped table, which only a client with many distinct reads needs. */
    private int @Nullable [] recentKeyHashes;

    MergedReads(Host host, Clock clock) {
        this.host = host;
        this.clock = clock;
    }

    /** Returns false if call is cheaper to send alone. */
    boolean tryAddRead(FunctionCall<?> call) {
        SeenPositions positions = call.getPositions().isShared() ? call.getPositions() : SeenPositions.NONE;
        ReadKey key = call.call.createReadKey(positions);
        if (merger.getKeyCount() >= MAX_UNFILTERED_KEY_COUNT && !call.isPoll && !recordKey(key) && !isLimited(key)) {
            return false;
        }
        merger.addRead(key, call, call.isPoll, call.deadlineNs, call.submittedNs);
        return true;
    }

    /** Starts the held groups that are due, and fails the refused ones. */
    void poll(long nowNs) {
        // A read that one of the callbacks submits waits for the next poll.
        for (int count = refusedGroups.size(); count > 0; count--) {
            ReadGroup<FunctionCall<?>> group = refusedGroups.remove();
            merger.finishGroup(group);
            for (FunctionCall<?> member : group.getMembers()) {
                host.releaseFailedCall(member);
                member.reportError(ReadBudget.REFUSAL);
            }
        }
        if (!holdingBudgets.isEmpty()) {
            holdingBudgets.forEach(budget -> budget.releaseGroups(nowNs, this));
            holdingBudgets.removeIf(budget -> !budget.hasHeldGroups());
        }
    }

    /** Returns when to call {@link #poll}, or Long.MAX_VALUE. */
    long getWakeTimeNs(long nowNs) {
        long wakeTimeNs = refusedGroups.isEmpty() ? Long.MAX_VALUE : nowNs;
        for (ReadBudget<?> budget : holdingBudgets) {
            wakeTimeNs = Math.min(wakeTimeNs, Math.max(nowNs, budget.getNextReleaseNs()));
        }
        return wakeTimeNs;
    }

    /** Removes the members that match filter. Those of a group that was sent have the outcome UNKNOWN. */
    List<FunctionCall<?>> removeCalls(Predicate<PendingCall<?>> filter) {
        List<FunctionCall<?>> calls = new ArrayList<>();
        merger.forEachGroup(group -> {
            int firstIndex = calls.size();
            group.getMembers().removeIf(call -> filter.test(call) && calls.add(call));
            if (group.wasSent()) {
                calls.subList(firstIndex, calls.size()).forEach(call -> call.outcome = Outcome.UNKNOWN);
            }
        });
        return calls;
    }

    @Override
    public void refuseGroup(ReadGroup<FunctionCall<?>> group) {
        refusedGroups.add(group);
    }

    @Override
    public void sendGroup(ReadGroup<FunctionCall<?>> group) {
        new Carrier(group).startCall();
    }

    /** Returns whether key has probably been recorded recently. */
    private boolean recordKey(ReadKey key) {
        if (recentKeyHashes == null) {
            recentKeyHashes = new int[RECENT_KEY_SLOT_COUNT];
        }
        int hash = key.hashCode();
        int slot = hash & (RECENT_KEY_SLOT_COUNT - 1);
        boolean isRepeated = recentKeyHashes[slot] == hash;
        recentKeyHashes[slot] = hash;
        return isRepeated;
    }

    private boolean isLimited(ReadKey key) {
        ReadBudget<?> budget = host.findBudget(key.partitionHash());
        return budget != null && budget.limitsSingleReads(key.functionId());
    }

    private void offerGroup(ReadGroup<FunctionCall<?>> group) {
        ReadBudget<FunctionCall<?>> budget = host.findBudget(group.getKey().partitionHash());
        if (budget == null) {
            sendGroup(group);
            return;
        }
        budget.offerGroup(group, clock.getMonotonicNs(), this);
        if (budget.hasHeldGroups()) {
            holdingBudgets.add(budget);
        }
    }

    /** The callback and the positions of the call that is sent for a group. */
    private final class Carrier implements CallCallback<ByteReader>, SeenPositions {
        private final ReadGroup<FunctionCall<?>> group;
        private final SeenPositions sharedPositions;
        private final FunctionCall<ByteReader> call;
        private HistoryPosition replyPosition = HistoryPosition.NONE;
        private int replyShardId;

        Carrier(ReadGroup<FunctionCall<?>> group) {
            this.group = group;
            this.sharedPositions = (SeenPositions) group.getKey().history();
            this.call = new FunctionCall<>(EncodedCall.createRead(group.getKey()), reader -> reader, null, this);
        }

        void startCall() {
            call.carriedGroup = group;
            call.isPoll = group.isPoll();
            call.bindPositions(this);
            call.submittedNs = clock.getMonotonicNs();
            call.deadlineNs = group.getDeadlineNs();
            group.setDeadlineListener(deadlineNs -> call.deadlineNs = deadlineNs);
            host.startCall(call, call.submittedNs);
        }

        @Override
        public HistoryPosition getPosition(int shardId) {
            return sharedPositions.getPosition(shardId);
        }

        @Override
        public void recordPosition(int shardId, HistoryPosition position) {
            sharedPositions.recordPosition(shardId, position);
            replyShardId = shardId;
            replyPosition = position;
        }

        @Override
        public void handleResult(ByteReader result) {
            byte[] frame = result.getArray();
            int offset = result.getPosition();
            int length = result.getRemainingBytes();
            long nowNs = clock.getMonotonicNs();
            group.recordResult(length);
            merger.finishGroup(group);
            for (FunctionCall<?> member : group.getMembers()) {
                if (passPosition(member)) {
                    member.lastSentNs = call.lastSentNs;
                    host.completeCall(member, result.wrap(frame, offset, length), nowNs);
                } else {
                    host.startCall(member, nowNs);
                }
            }
        }

        @Override
        public void handleError(CallException error) {
            merger.finishGroup(group);
            for (FunctionCall<?> member : group.getMembers()) {
                passPosition(member);
                member.lastSentNs = call.lastSentNs;
                host.releaseFailedCall(member);
                member.repeatError(error);
            }
        }

        /** Gives member the reply's position. Returns false instead if the leader has yet to check that of member. */
        private boolean passPosition(FunctionCall<?> member) {
            SeenPositions positions = member.getPositions();
            if (positions == sharedPositions) {
                return true;
            }
            HistoryPosition seenPosition = positions.getPosition(replyShardId);
            boolean isChecked = seenPosition.equals(HistoryPosition.NONE) || seenPosition.isInSameTerm(replyPosition);
            if (isChecked) {
                positions.recordPosition(replyShardId, replyPosition);
            }
            return isChecked;
        }
    }
}
