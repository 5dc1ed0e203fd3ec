package io.hotshard.cluster.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.recovery.RecoveryStep.Action;
import io.hotshard.replication.MembershipStatus;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.replication.ReplicaStatus.Role;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The plans for shards without a leader. A replica's position among the arguments is its node ID. */
final class RecoveryPlanTest {
    private static final List<List<Integer>> VOTERS = List.of(List.of(0, 1, 2));
    private static final List<List<Integer>> JOINT_VOTERS = List.of(List.of(0, 1, 2), List.of(0, 1, 3));
    private static final ReplicaStatus INTACT = createStatus(false, false, 0, 0);
    private static final ReplicaStatus VERIFIED = createStatus(true, false, 0, 0);
    private static final ReplicaStatus EMPTY = createStatus(false, true, 0, 0);
    private static final ReplicaStatus NOT_OPEN = null;

    @Test
    void countsNoLearnerInMajority() {
        assertEquals(List.of(0, 1), selectForcedNodeIds(VOTERS, INTACT, INTACT, NOT_OPEN, EMPTY));
        assertFalse(new ForcedElectionPlan(createSurvey(VOTERS, INTACT, NOT_OPEN, NOT_OPEN, EMPTY, EMPTY))
                .hasRunningMajority());
    }

    @Test
    void electsAmongRemainingNodesOnlyIfRemovedOnesPreventAMajority() {
        ReplicaSurvey survey = createSurvey(VOTERS, createStatus(false, false, 1, 5));
        assertFalse(new ForcedElectionPlan(survey, List.of(0, 1)).hasRunningMajority());

        ForcedElectionPlan plan = new ForcedElectionPlan(survey, List.of(0));

        assertTrue(plan.hasRunningMajority());
        assertEquals(
                new RecoveryStep(0, 0, RecoveryStep.Action.ADOPT_VOTERS, List.of(0)),
                plan.listElectionSteps().getLast());
    }

    @Test
    void trustsOnlyTheRejoiningReplicasThatEachVoterSetNeeds() {
        assertEquals(List.of(0, 1), selectForcedNodeIds(JOINT_VOTERS, INTACT, EMPTY, EMPTY, EMPTY));
        assertEquals(List.of(0, 2, 3), selectForcedNodeIds(JOINT_VOTERS, INTACT, NOT_OPEN, INTACT, EMPTY));
    }

    @Test
    void trustsBareMajorityOfVerifiedReplicasAndTheMostRecentLog() {
        assertEquals(
                List.of(2, 0),
                selectForcedNodeIds(
                        VOTERS,
                        createStatus(true, false, 1, 5),
                        createStatus(false, false, 1, 9),
                        createStatus(false, false, 2, 7)));
    }

    @Test
    void trustsDamagedReplicaWithTheMostRecentLog() {
        assertEquals(
                List.of(2, 1),
                selectForcedNodeIds(
                        VOTERS,
                        createStatus(false, false, 1, 5),
                        createStatus(false, false, 1, 6),
                        createStatus(false, true, 1, 9)));
    }

    @Test
    void waivesStoppedOrEmptyVoterOnAllOthers() {
        List<RecoveryStep> expectedSteps = List.of(
                new RecoveryStep(0, 0, Action.WAIVE_VOTERS, List.of(2)),
                new RecoveryStep(0, 1, Action.WAIVE_VOTERS, List.of(2)));
        assertEquals(expectedSteps, listSteps(Set.of(0, 1), List.of(2, 9), INTACT, VERIFIED, NOT_OPEN));
        assertEquals(expectedSteps, listSteps(Set.of(0, 1, 2), List.of(2), INTACT, VERIFIED, EMPTY));
    }

    @Test
    void waivesNoVoterThatIsLoadingOrIntactOrUndeclared() {
        assertEquals(List.of(), listSteps(Set.of(0, 1, 2), List.of(2), INTACT, INTACT, NOT_OPEN));
        assertEquals(List.of(), listSteps(Set.of(0, 1, 2), List.of(2), INTACT, INTACT, INTACT));
        assertEquals(List.of(), listSteps(Set.of(0, 1), List.of(9), INTACT, INTACT, NOT_OPEN));
    }

    @Test
    void waivesNoVoterWithoutIntactMajorityOrWithVerifiedOne() {
        assertEquals(List.of(), listSteps(Set.of(0, 1), List.of(1, 2), INTACT, EMPTY, NOT_OPEN));
        assertEquals(List.of(), listSteps(Set.of(0, 1), List.of(2), VERIFIED, VERIFIED, NOT_OPEN));
    }

    @Test
    void ignoresUncommittedJointEntryOfDeposedLeader() {
        assertEquals(VOTERS, findVoterSets(1, 9));
    }

    @Test
    void usesJointEntryThatMayBeCommitted() {
        assertEquals(JOINT_VOTERS.reversed(), findVoterSets(2, 9));
        // A replica without its checkpoint reports the origin as its last position.
        assertEquals(JOINT_VOTERS.reversed(), findVoterSets(0, 0));
    }

    /** Node 0 has the joint entry at index 9, and the others have a log of term 2 without it. */
    private static List<List<Integer>> findVoterSets(long lastTerm, long lastIndex) {
        List<Integer> oldVoters = JOINT_VOTERS.getFirst();
        List<Integer> newVoters = JOINT_VOTERS.getLast();
        ReplicaStatus jointStatus = createStatus(
                false,
                false,
                lastTerm,
                lastIndex,
                new MembershipStatus(newVoters, oldVoters, newVoters, oldVoters, List.of(), 9, false, 0, false));
        ReplicaStatus otherStatus = createStatus(
                false,
                false,
                2,
                8,
                new MembershipStatus(oldVoters, List.of(), oldVoters, List.of(), List.of(), 1, true, 0, false));
        return ReplicaSurvey.findVoterSets(
                ReplicaSet.createStable(oldVoters),
                nodeId -> Optional.of(createShardStatus(nodeId, nodeId == 0 ? jointStatus : otherStatus)));
    }

    private static ShardStatus createShardStatus(int nodeId, ReplicaStatus replica) {
        return new ShardStatus(
                0, nodeId, false, null, 0, 0, 0, 0, 0, List.of(), replica, null, null, List.of(), null, null, 0, null);
    }

    private static List<RecoveryStep> listSteps(
            Set<Integer> runningNodeIds, List<Integer> destroyedNodeIds, ReplicaStatus... statuses) {
        return new DestroyedNodesPlan(createSurvey(VOTERS, statuses), runningNodeIds).listSteps(destroyedNodeIds);
    }

    private static List<Integer> selectForcedNodeIds(List<List<Integer>> voterSets, ReplicaStatus... statuses) {
        return new ForcedElectionPlan(createSurvey(voterSets, statuses)).selectForcedNodeIds();
    }

    private static ReplicaSurvey createSurvey(List<List<Integer>> voterSets, ReplicaStatus... statuses) {
        Map<Integer, ReplicaStatus> statusesByNodeId = new TreeMap<>();
        for (int nodeId = 0; nodeId < statuses.length; nodeId++) {
            if (statuses[nodeId] != null) {
                statusesByNodeId.put(nodeId, statuses[nodeId]);
            }
        }
        return new ReplicaSurvey(0, voterSets, statusesByNodeId, null);
    }

    private static ReplicaStatus createStatus(boolean verified, boolean directoryLost, long lastTerm, long lastIndex) {
        MembershipStatus membership =
                new MembershipStatus(List.of(), List.of(), List.of(), List.of(), List.of(), 0, false, 0, false);
        return createStatus(verified, directoryLost, lastTerm, lastIndex, membership);
    }

    private static ReplicaStatus createStatus(
            boolean verified, boolean directoryLost, long lastTerm, long lastIndex, MembershipStatus membership) {
        Role role = directoryLost ? Role.REJOINING : Role.FOLLOWER;
        return new ReplicaStatus(
                role,
                lastTerm,
                -1,
                verified,
                directoryLost,
                lastTerm,
                lastIndex,
                null,
                0,
                0,
                List.of(),
                membership,
                List.of(),
                List.of(),
                0);
    }
}
