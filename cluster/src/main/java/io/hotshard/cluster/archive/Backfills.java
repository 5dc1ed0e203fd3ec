package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.StreamCatalog.Base;
import io.hotshard.cluster.archive.StreamCatalog.Chain;
import io.hotshard.cluster.archive.StreamCatalog.ChainEnd;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The chains whose next entry only an unavailable replica can have. Their shards continue from a new base, so the catalog
 * shows them as ended. If the replica returns, they grow again until they reach that base. Each object has a part for them,
 * by which the next worker finds them. One thread at a time.
 */
final class Backfills implements AutoCloseable {
    private final CatalogEditor catalog;
    private final List<ChainTail> tails = new ArrayList<>();

    Backfills(CatalogEditor catalog) {
        this.catalog = catalog;
    }

    void addTail(ChainTail tail) {
        tails.add(tail);
    }

    List<ChainTail> listTails() {
        return List.copyOf(tails);
    }

    List<ChainTail> listDueTails(long nowNs) {
        return tails.stream().filter(tail -> nowNs >= tail.getRetryTimeNs()).toList();
    }

    /** Moves the end of each chain that has grown to the object of sequence. */
    void updateCatalog(long sequence) {
        for (ChainTail tail : tails) {
            catalog.updateChain(tail.getShardId(), tail.getChainId(), chain -> {
                boolean hasGrown = tail.hasUnwrittenEntries()
                        || tail.getThroughMs()
                                != Objects.requireNonNull(chain.end()).throughMs();
                return hasGrown
                        ? chain.withTimeReversals(tail.getTimeReversals())
                                .withEnd(new ChainEnd(sequence, tail.getThroughMs()))
                        : chain;
            });
        }
    }

    void removePrunedTails() {
        removeTails(tail -> !catalog.hasChain(tail.getShardId(), tail.getChainId()));
    }

    /** Requires that their last entries are written. */
    void removeCompleteTails() {
        removeTails(tail -> tail.getEndReason() != null || hasReachedSuccessor(tail));
    }

    @Override
    public void close() {
        removeTails(_ -> true);
    }

    private boolean hasReachedSuccessor(ChainTail tail) {
        Chain successor = catalog.findChain(tail.getShardId(), tail.getChainId() + 1);
        if (successor == null) {
            return false;
        }
        Base base = successor.bases().getFirst();
        return tail.getThroughMs() >= Math.min(base.timeMs(), base.createdMs() + ArchiveWorker.MAX_CLOCK_ERROR_MS);
    }

    private void removeTails(Predicate<ChainTail> condition) {
        List<ChainTail> removedTails = tails.stream().filter(condition).toList();
        tails.removeAll(removedTails);
        removedTails.forEach(ChainTail::close);
    }
}
