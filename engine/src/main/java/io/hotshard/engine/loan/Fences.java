package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.context.WriteLimits;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.loan.LoanMessage.Fence;
import io.hotshard.engine.loan.LoanMessage.FenceReply;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * Closes the lending epochs that a leader inherits. Until each borrower has replied, any lendable row may be on loan, so
 * all work on those rows is deferred. No timeout ends that wait.
 *
 * <p>An epoch's row is empty during its own term. The next leader stores that term's last logged ID in it, which
 * identifies the epoch, and separates its lost loans from those that are open or have ended.
 */
final class Fences {
    private final CommitPipeline pipeline;
    private final EffectWriter effects;
    private final WriteLimits writeLimits;
    private final SortedMap<Integer, Fence> fencesByShardId = new TreeMap<>();
    private final ArrayDeque<BooleanSupplier> deferredActions = new ArrayDeque<>();

    /** metadata must still have the last logged ID. */
    Fences(ShardLinks links, CommitPipeline pipeline, ShardMetadata metadata, WriteLimits writeLimits) {
        this.writeLimits = writeLimits;
        this.pipeline = pipeline;
        this.effects = pipeline.getEffects();
        effects.getRows()
                .scanPartition(
                        SystemTables.PARTITION_HASH,
                        SystemTables.LENDING_EPOCHS,
                        0,
                        0,
                        (_, _, shardId, _, value, length) -> {
                            long lastLoggedId =
                                    length == 0 ? metadata.getLastId() : new ByteReader(value, 0, length).readVarLong();
                            fencesByShardId.put((int) shardId, new Fence(lastLoggedId));
                            return true;
                        });
        fencesByShardId.forEach((shardId, fence) -> {
            ByteWriter value = new ByteWriter();
            value.writeVarLong(fence.lastLoggedId());
            effects.putSystemRow(SystemTables.LENDING_EPOCHS, shardId, 0, value);
            sendFence(links.getLink(shardId));
        });
        if (isPending()) {
            metadata.raiseLastId(metadata.getLastId() + ShardMetadata.RESERVED_ID_COUNT);
        }
    }

    /** Returns the ID above which an owner with these rows can lack the records of loans to borrowerShardId. */
    static long readLastLoggedId(RowStore ownerRows, int borrowerShardId) {
        ByteWriter value = new ByteWriter();
        return switch (ownerRows.get(
                SystemTables.PARTITION_HASH, SystemTables.LENDING_EPOCHS, borrowerShardId, 0, value)) {
            case RowStore.ABSENT -> Long.MAX_VALUE;
            case 0 -> ShardMetadata.readLastId(ownerRows);
            default -> new ByteReader(value.getArray()).readVarLong();
        };
    }

    boolean isPending() {
        return !fencesByShardId.isEmpty();
    }

    List<Integer> listAwaitedShardIds() {
        return List.copyOf(fencesByShardId.keySet());
    }

    /** Returns whether an action on lendable rows must go to {@link #deferAction}. */
    boolean mustDefer() {
        return isPending() || isDiskExhausted() || !deferredActions.isEmpty();
    }

    /** Acquires and returns are logged, so they also wait while the disk has no space even for deletions. */
    private boolean isDiskExhausted() {
        return writeLimits.isDiskFull() && !writeLimits.acceptsDeletions();
    }

    void deferAction(Runnable action) {
        deferredActions.add(() -> {
            action.run();
            return true;
        });
    }

    /** Defers handler, which runs until it returns true, unless the link's shard has a new leader by then. */
    void deferMessage(ShardLink link, BooleanSupplier handler) {
        long senderTerm = link.getTerm();
        // A later leader of the sender repeats its outbox, and answers a recall of the other rows.
        deferredActions.add(() -> link.getTerm() != senderTerm || handler.getAsBoolean());
    }

    /** Once no fence is pending, runs as many deferred actions as fit in the open batch, in order. */
    void runDeferredActions() {
        while (!isPending()
                && !isDiskExhausted()
                && !deferredActions.isEmpty()
                && !pipeline.isOpenBatchOversized()
                && deferredActions.getFirst().getAsBoolean()) {
            deferredActions.removeFirst();
        }
    }

    boolean awaitsReply(ShardLink link) {
        return isPending() && fencesByShardId.containsKey(link.getShardId());
    }

    /** Does nothing unless the link's shard has yet to reply. */
    void sendFence(ShardLink link) {
        Fence fence = fencesByShardId.get(link.getShardId());
        if (fence != null) {
            link.sendMessage(fence);
        }
    }

    void cancelFences(IntPredicate isDeletedShard) {
        new TreeMap<>(fencesByShardId).forEach((shardId, fence) -> {
            if (isDeletedShard.test(shardId)) {
                closeEpoch(shardId, new FenceReply(fence.lastLoggedId(), List.of()));
            }
        });
    }

    /** Returns whether reply answers a pending fence. Its loans must then be restored in the open batch. */
    boolean closeEpoch(int borrowerShardId, FenceReply reply) {
        if (!fencesByShardId.remove(borrowerShardId, new Fence(reply.lastLoggedId()))) {
            return false;
        }
        effects.deleteSystemRow(SystemTables.LENDING_EPOCHS, borrowerShardId, 0);
        return true;
    }
}
