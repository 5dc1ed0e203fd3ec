package io.hotshard.engine;

import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.loan.LoanManager;
import io.hotshard.engine.move.Claim;
import io.hotshard.engine.move.ShardRestore;
import java.util.List;
import java.util.function.Consumer;

/**
 * What one request of a backup, a restore or an operator may use of a leader. It is valid until the next call of the engine.
 *
 * @param afterCommit runs an action once the present state has committed and a quorum has confirmed the leader
 */
public record LeaderAccess(
        ShardRestore restore,
        ShardMetadata metadata,
        LoanManager loans,
        List<Claim> claims,
        long idOriginMs,
        long nowNs,
        Consumer<Runnable> afterCommit) {}
