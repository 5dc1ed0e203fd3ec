package io.hotshard.cluster.archive;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Records when a slice's shards have lent rows to spare shards, whose workers cannot see that. One thread at a time. */
final class LoanPeriodRecorder {
    private final CatalogEditor catalog;

    /** The chains' times in the previous round. */
    private Map<Integer, Long> throughMsByShardId = Map.of();

    /** For each borrower of the previous round, a time before its loans. */
    private Map<Integer, Long> startMsByBorrowerShardId = Map.of();

    LoanPeriodRecorder(CatalogEditor catalog) {
        this.catalog = catalog;
    }

    /** Must precede the first read of a resumed chain, and each object. tails are those of the open chains. */
    void recordRound(Collection<ChainTail> tails, IntPredicate isSpare) {
        Map<Integer, Long> nextThroughMs = new HashMap<>();
        Map<Integer, Long> nextStartMs = new TreeMap<>();
        long endMs = throughMsByShardId.values().stream().reduce(Long.MIN_VALUE, Math::max);
        for (ChainTail tail : tails) {
            long throughMs = tail.getThroughMs();
            long previousMs = Math.min(throughMs, throughMsByShardId.getOrDefault(tail.getShardId(), throughMs));
            for (int shardId : tail.listBorrowerShardIds()) {
                long startMs = Math.min(previousMs, startMsByBorrowerShardId.getOrDefault(shardId, previousMs));
                nextStartMs.merge(shardId, startMs, Math::min);
            }
            nextThroughMs.put(tail.getShardId(), throughMs);
            endMs = Math.max(endMs, throughMs);
        }
        // A loan that has ended in this round can have outlasted the borrower's last range.
        Map<Integer, Long> allStartMs = new TreeMap<>(startMsByBorrowerShardId);
        allStartMs.putAll(nextStartMs);
        allStartMs.forEach((shardId, startMs) -> {
            if (isSpare.test(shardId)) {
                catalog.openLoanPeriod(shardId, startMs);
            }
        });
        if (endMs != Long.MIN_VALUE) {
            long roundEndMs = endMs;
            boolean hasAllChains = nextThroughMs.keySet().containsAll(throughMsByShardId.keySet());
            catalog.closeLoanPeriods(
                    nextStartMs.keySet(),
                    shardId -> hasAllChains ? Math.min(roundEndMs, findLoanEndMs(tails, shardId)) : roundEndMs);
        }
        Set<Integer> spareBorrowerShardIds =
                nextStartMs.keySet().stream().filter(isSpare::test).collect(Collectors.toSet());
        tails.forEach(tail -> tail.trackBorrowers(spareBorrowerShardIds));
        throughMsByShardId = nextThroughMs;
        startMsByBorrowerShardId = nextStartMs;
    }

    /** Returns the borrowers of the last round, spare or not. */
    Set<Integer> getBorrowerShardIds() {
        return startMsByBorrowerShardId.keySet();
    }

    private static long findLoanEndMs(Collection<ChainTail> tails, int borrowerShardId) {
        return tails.stream()
                .mapToLong(tail -> tail.getLoanEndMs(borrowerShardId))
                .max()
                .orElse(Long.MAX_VALUE);
    }
}
