package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.log.LogPosition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks the safety invariants after every input of every node. */
final class InvariantChecker {
    private final Map<Long, RaftReplica> leadersByTerm = new HashMap<>();
    private final TreeMap<Long, Long> committedTermsByIndex = new TreeMap<>(Map.of(0L, 0L));
    private final Map<Long, Long> digestsByIndex = new HashMap<>();

    private final Map<LogPosition, Set<Integer>> copyNodeIdsByPosition = new HashMap<>();
    long confirmedReadCount;
    boolean enabled = true;

    long getCommitIndex() {
        return committedTermsByIndex.lastKey();
    }

    LogPosition getCommitPosition() {
        return new LogPosition(committedTermsByIndex.lastEntry().getValue(), getCommitIndex());
    }

    boolean isStale(long term, long appliedIndex) {
        return appliedIndex < getCommitIndex()
                || term < committedTermsByIndex.lastEntry().getValue();
    }

    /** Forgets the entries after index, which a forced recovery is expected to lose. */
    void forgetCommitsAfter(long index) {
        committedTermsByIndex.tailMap(index, false).clear();
        digestsByIndex.keySet().removeIf(digestIndex -> digestIndex > index);
    }

    void checkNode(TestNode node) {
        if (!enabled) {
            return;
        }
        checkSingleLeader(node);
        checkCopies(node);
        checkCommittedEntries(node);
        if (!node.arbiter) {
            checkAppliedState(node);
        }
        checkConfirmedReads(node);
    }

    private void checkSingleLeader(TestNode node) {
        if (node.replica.getLeaderNodeId() == node.nodeId) {
            assertFalse(node.arbiter, "an arbiter leads");
            long term = node.replica.getTerm();
            assertSame(leadersByTerm.computeIfAbsent(term, _ -> node.replica), node.replica, "leader of term=" + term);
        }
    }

    /** Fails unless a majority of each data set has synced a newly committed entry. */
    private void checkCopies(TestNode node) {
        long firstIndex =
                Math.max(node.checkedDurableIndex, node.log.getStartPosition().index()) + 1;
        for (long index = firstIndex; index <= node.log.getDurableIndex() && !node.arbiter; index++) {
            copyNodeIdsByPosition
                    .computeIfAbsent(RaftLog.getPosition(node.log, index), _ -> new HashSet<>())
                    .add(node.nodeId);
        }
        node.checkedDurableIndex = node.log.getDurableIndex();
        long commitIndex = node.replica.getCommitIndex();
        if (commitIndex > getCommitIndex()
                && node.replica.getLeaderNodeId() == node.nodeId
                && node.replica.hasArbiter()) {
            Set<Integer> nodeIds =
                    copyNodeIdsByPosition.getOrDefault(RaftLog.getPosition(node.log, commitIndex), Set.of());
            assertTrue(
                    nodeIds.size() > node.getMembership().dataNodeIds().size() / 2,
                    "commitIndex=" + commitIndex + " has copies only on nodeIds=" + nodeIds);
        }
    }

    /** Fails if a committed entry was lost, since its index is then committed again with another term. */
    private void checkCommittedEntries(TestNode node) {
        long commitIndex = node.replica.getCommitIndex();
        assertTrue(commitIndex >= node.checkedCommitIndex, "commit index is monotonic");
        long firstIndex =
                Math.max(node.checkedCommitIndex, node.log.getStartPosition().index()) + 1;
        for (long index = firstIndex; index <= commitIndex; index++) {
            long term = node.log.getTerm(index);
            assertEquals(committedTermsByIndex.computeIfAbsent(index, _ -> term), term, "term of index=" + index);
        }
        node.checkedCommitIndex = commitIndex;
    }

    private void checkAppliedState(TestNode node) {
        long appliedIndex = node.replica.getAppliedPosition().index();
        assertTrue(node.store.leading || appliedIndex <= node.replica.getCommitIndex(), "applied only if committed");
        long lastIndex = Math.min(appliedIndex, node.replica.getCommitIndex());
        long firstIndex = Math.max(
                node.checkedAppliedIndex + 1, node.store.getCheckpointPosition().index());
        for (long index = firstIndex; index <= lastIndex; index++) {
            long digest = node.store.getDigest(index);
            assertEquals(digestsByIndex.computeIfAbsent(index, _ -> digest), digest, "digest at index=" + index);
        }
        node.checkedAppliedIndex = lastIndex;
    }

    private void checkConfirmedReads(TestNode node) {
        while (!node.pendingReads.isEmpty()
                && node.pendingReads.element().round() <= node.replica.getConfirmedRound()) {
            assertFalse(node.pendingReads.remove().stale(), "nodeId=" + node.nodeId + " confirmed a stale read");
            confirmedReadCount++;
        }
    }
}
