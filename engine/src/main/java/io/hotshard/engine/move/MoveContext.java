package io.hotshard.engine.move;

import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.results.ResultStore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * The parts of a leader that moves use.
 *
 * @param fenceCanceller ends the wait for the fence replies of the matching shards
 * @param canGrow whether the shard has the memory and disk space to receive rows
 */
public record MoveContext(
        MoveTable table,
        Ownership ownership,
        ShardLinks links,
        EffectWriter effects,
        ResultStore results,
        ShardMetadata metadata,
        Predicate<ShardRange> hasLentRows,
        Consumer<IntPredicate> fenceCanceller,
        BooleanSupplier canGrow) {}
