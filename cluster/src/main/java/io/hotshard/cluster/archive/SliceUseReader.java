package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.StreamCatalog.LoanPeriod;
import io.hotshard.protocol.Slice;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells a worker the first uses of its shards that only other slices have recorded, since a time needs a shard whichever slice
 * has recorded its use. One thread at a time.
 */
final class SliceUseReader {
    private static final long READ_INTERVAL_NS = 2_000_000_000L;

    private final Archive archive;
    private final Slice slice;
    private final CatalogEditor catalog;
    private final Map<Integer, List<LoanPeriod>> loanPeriodsBySliceIndex = new ConcurrentHashMap<>();
    private long readCount;
    private long lastReadNs;

    SliceUseReader(Archive archive, Slice slice, CatalogEditor catalog) {
        this.archive = archive;
        this.slice = slice;
        this.catalog = catalog;
    }

    /** Returns whether another slice had lent rows to the spare shard at its last read. Thread-safe. */
    boolean hasOpenLoanPeriod(int shardId) {
        return loanPeriodsBySliceIndex.values().stream()
                .flatMap(List::stream)
                .anyMatch(period -> period.isOpen() && period.borrowerShardId() == shardId);
    }

    /** Reads the catalog of the next other slice, if that is due. */
    void runStep(long nowNs) throws IOException {
        if (slice.count() == 1 || (readCount > 0 && nowNs - lastReadNs < READ_INTERVAL_NS)) {
            return;
        }
        lastReadNs = nowNs;
        int indexOffset = 1 + Math.floorMod(readCount++, slice.count() - 1);
        ArchiveStream stream = archive.getStream((slice.index() + indexOffset) % slice.count());
        ArchiveStream.Head head = stream.findIntactHead(new ObjectDamage(stream));
        if (head != null) {
            loanPeriodsBySliceIndex.put(stream.sliceIndex(), head.catalog().loanPeriods());
            head.catalog().firstUses().stream()
                    .filter(use -> use.key() % slice.count() == slice.index())
                    .forEach(use -> catalog.recordUses(List.of((int) use.key()), use.timeMs()));
        }
    }
}
