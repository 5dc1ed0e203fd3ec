package io.hotshard.replication;

import io.hotshard.replication.Replicator.AppendFrame;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each follower is sent new entries. The followers that complete a quorum get them at once. The others
 * get several in one frame, and so share one fsync among them, unless a commit is overdue. The first to acknowledge
 * then takes the slow follower's position. Among equals, the one on the less loaded node comes first. The longest log wins an
 * election, so one follower that is fit to lead also gets the entries at once. See
 * journal/design/threading.md.
 */
final class EntrySender {
    /** The least time between two frames to a follower that no commit waits for. */
    static final long DEFERRAL_NS = 6_000_000;
    /** Slow commits show that frames and fsyncs are costly, so that time is also at least this many commit latencies. */
    private static final int DEFERRAL_COMMIT_COUNT = 8;
    /** The limit of that, and the time for a follower whose node has over twice the load of the preferred one's. */
    private static final long MAX_DEFERRAL_NS = 50_000_000;

    /** The time between two frames to an arbiter that no commit waits for. */
    private static final long ARBITER_DEFERRAL_NS = 25_000_000;

    /** With this many bytes in a frame, a further delay would save little. */
    private static final int MAX_DEFERRED_BYTES = 256 * 1024;

    private static final Comparator<Replicator> PREFERENCE = Comparator.comparing(Replicator::canAcknowledgePromptly)
            .thenComparingLong(Replicator::getDurableIndex)
            .reversed()
            .thenComparingLong(Replicator::getCompetingLoad);

    private final ReplicaContext context;
    private final Replicators replicators;
    private final CommitTimer commitTimer = new CommitTimer();

    private Replicator[] rankedReplicators = {};
    /** The sort is stable, so of two followers with the same entries and load, the earlier to report stays first. */
    private Replicator[] preferredReplicators = {};

    EntrySender(ReplicaContext context, Replicators replicators) {
        this.context = context;
        this.replicators = replicators;
    }

    long getCommitLatencyNs() {
        return commitTimer.getMedianNs();
    }

    /** Sends the entries that are due. Returns the time by which to call it again. */
    long poll() {
        commitTimer.updateTimer(context.applier.getCommitIndex(), context.log.getLastIndex(), context.getNowNs());
        sortReplicators();
        long deadlineNs = Long.MAX_VALUE;
        int missingCount = replicators.countRequiredFollowers() + (isOwnLogBehind() ? 1 : 0);
        boolean hasSuccessor = false;
        AppendFrame sharedFrame = null;
        for (Replicator replicator : preferredReplicators) {
            replicator.setMaxSendableIndex(computeMaxSendableIndex(replicator));
            boolean deferrable = replicator.canAcknowledgePromptly()
                    && missingCount-- <= 0
                    && (hasSuccessor || !replicator.isElectable());
            hasSuccessor |= replicator.isElectable();
            long sendTimeNs = deferrable ? getDeferredSendTimeNs(replicator) : 0;
            if (replicator.isArbiter()) {
                sendTimeNs = getArbiterSendTimeNs(replicator);
            }
            if (sendTimeNs <= context.getNowNs()) {
                sharedFrame = sendEntries(replicator, sharedFrame);
            } else {
                deadlineNs = Math.min(deadlineNs, sendTimeNs);
            }
        }
        return deadlineNs;
    }

    /**
     * An arbiter's acknowledgement can commit an entry, so it gets only what a majority of the data replicas has stored. A
     * demoted replica gets only what a restart of this leader cannot lose.
     */
    private long computeMaxSendableIndex(Replicator replicator) {
        long commitIndex = context.applier.getCommitIndex();
        long durableIndex = context.log.getDurableIndex();
        if (!replicator.isArbiter()) {
            return replicator.isDemoted() ? Math.max(commitIndex, durableIndex) : context.log.getLastIndex();
        }
        long storedIndex = replicators.computeDataMajorityValue(durableIndex, Replicator::getDurableIndex);
        return needsArbiters() ? Math.max(commitIndex, storedIndex) : commitIndex;
    }

    private boolean needsArbiters() {
        return context.getNowNs() >= commitTimer.getOverdueTimeNs() || !replicators.hasQuorumWithoutArbiters();
    }

    private long getArbiterSendTimeNs(Replicator arbiter) {
        if (!arbiter.hasSendableEntries()) {
            return Long.MAX_VALUE;
        }
        return needsArbiters() || !arbiter.isVerified() ? 0 : arbiter.getLastEntrySendNs() + ARBITER_DEFERRAL_NS;
    }

    /** Returns whether the last commit did without this replica's log, as the next one then probably will. */
    private boolean isOwnLogBehind() {
        return context.log.getDurableIndex() < context.applier.getCommitIndex();
    }

    private void sortReplicators() {
        if (rankedReplicators != replicators.getAll()) {
            rankedReplicators = replicators.getAll();
            preferredReplicators = rankedReplicators.clone();
        }
        Arrays.sort(preferredReplicators, PREFERENCE);
    }

    private long getDeferredSendTimeNs(Replicator replicator) {
        long unsentBytes = replicator.getUnsentBytes();
        if (unsentBytes == 0) {
            return Long.MAX_VALUE;
        }
        boolean busy = replicator.getCompetingLoad() > 2 * preferredReplicators[0].getCompetingLoad();
        long deferralNs = busy
                ? MAX_DEFERRAL_NS
                : Math.clamp(DEFERRAL_COMMIT_COUNT * commitTimer.getMedianNs(), DEFERRAL_NS, MAX_DEFERRAL_NS);
        return unsentBytes >= MAX_DEFERRED_BYTES
                ? 0
                : Math.min(replicator.getLastEntrySendNs() + deferralNs, commitTimer.getOverdueTimeNs());
    }

    /** Returns the last frame that any follower was sent. */
    private static @Nullable AppendFrame sendEntries(Replicator replicator, @Nullable AppendFrame sharedFrame) {
        AppendFrame lastFrame = sharedFrame;
        for (AppendFrame frame; (frame = replicator.sendEntries(lastFrame)) != null; ) {
            lastFrame = frame;
        }
        return lastFrame;
    }
}
