package io.hotshard.engine.move;

import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.context.WriteLimits;
import io.hotshard.engine.heap.HeapAccounts;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.results.ResultStore;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The parts of a leader that moves use.
 *
 * @param oldestLoanId returns the least ID of a loan of a range's rows, or Long.MAX_VALUE if none is lent
 * @param fenceCanceller ends the wait for the fence replies of the matching shards
 * @param afterCommit runs an action once the present state has committed and a quorum has confirmed the leader
 */
public record MoveContext(
        MoveTable table,
        Ownership ownership,
        ShardLinks links,
        EffectWriter effects,
        ResultStore results,
        ShardMetadata metadata,
        Predicate<ShardRange> hasLentRows,
        ToLongFunction<ShardRange> oldestLoanId,
        Consumer<IntPredicate> fenceCanceller,
        Consumer<Runnable> afterCommit,
        LongSupplier lastLogIndex,
        WriteLimits limits,
        HeapAccounts heap) {}
