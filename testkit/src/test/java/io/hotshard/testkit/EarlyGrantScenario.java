package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.EarlyGrantStatus;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import org.junit.jupiter.api.AutoClose;

/** The steps that scenarios of early grants share. Every borrower is hot, and a lost update shows as a low count. */
abstract class EarlyGrantScenario {
    @AutoClose
    final Scenario scenario = Scenario.startWithHotBorrowerRate(0);

    final ScriptedNetwork network = scenario.network;
    final CounterId counter = scenario.getCounterId(OWNER, 0);

    final void openEpoch(int borrowerShardId, int ownerShardId) {
        scenario.sendCall(READ, borrowerShardId, scenario.getCounterId(ownerShardId, -1))
                .awaitResult();
        scenario.runForRoundTrip();
        assertNotEquals(0, getEarlyGrants(ownerShardId).epochCount());
    }

    /** Runs steps while OWNER cannot commit, and then crashes its leader. */
    final void loseOwnerBatches(Runnable steps) {
        HeldFrames replication = network.holdReplication(OWNER);
        steps.run();
        scenario.crashLeader(OWNER);
        replication.dropFrames();
    }

    /** Sends an increment, and gives it the time for a loan. */
    final DirectCall sendIncrement(int homeShardId, CounterId... counterIds) {
        DirectCall increment = scenario.sendCall(INCREMENT, homeShardId, counterIds);
        scenario.runForRoundTrip();
        return increment;
    }

    /** Commits an increment of counter on HOME, under a loan whose record OWNER loses. */
    final void loseLoanRecord() {
        openEpoch(HOME, OWNER);
        loseOwnerBatches(() -> assertTrue(sendIncrement(HOME, counter).hasResult()));
    }

    final void restartOwnerReplicas() {
        scenario.getHosts(OWNER).forEach(ReplicaHost::openReplica);
        scenario.cluster.runFor(500);
    }

    final HeldFrames holdLinkFrames(int senderShardId, int receiverShardId) {
        return network.holdFrames(frame -> frame.isFromShardToShard(senderShardId, receiverShardId));
    }

    /** Starts moving the source's first range, and returns that range as the destination will own it. */
    final ShardRange startMove(int sourceShardId, int destinationShardId) {
        ReplicaHost source = scenario.getLeader(sourceShardId);
        ShardRange range = source.findStatus().ranges().owned().getFirst().withShardId(destinationShardId);
        source.deliverInput(replica -> assertTrue(replica.startMove(range)));
        return range;
    }

    final boolean isMoved(ShardRange range) {
        return range.overlapsAny(
                scenario.getLeader(range.shardId()).findStatus().ranges().owned());
    }

    final EarlyGrantStatus getEarlyGrants(int shardId) {
        return scenario.getStatistics(shardId).earlyGrants();
    }

    final long readAtOwner() {
        return scenario.sendCall(READ, OWNER, counter).awaitCount();
    }
}
