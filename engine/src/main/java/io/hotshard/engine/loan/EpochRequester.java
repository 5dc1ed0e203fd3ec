package io.hotshard.engine.loan;

import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.collections.IntHashSet;

/**
 * Asks owners for lending epochs while this shard borrows many rows. Only the borrower can tell that it is hot: in a
 * large cluster, each owner sees a small share of its loans.
 */
final class EpochRequester {
    /** Lets an epoch outlast its borrower by little more than an election timeout. */
    static final long REQUEST_INTERVAL_NS = 100_000_000;

    private final ShardLinks links;
    private long hotRowCount;

    /** One more failure then stops this shard, and each new leader of an owner would wait for it to answer a fence. */
    private final BooleanSupplier hasArbiter;
    // These two describe the current interval.
    private final IntHashSet requestedShardIds = new IntHashSet();
    private long grantedRowCount;
    private long intervalEndNs;

    EpochRequester(ShardLinks links, int hotRowsPerSecond, BooleanSupplier hasArbiter) {
        this.hasArbiter = hasArbiter;
        this.links = links;
        setHotRate(hotRowsPerSecond);
    }

    void setHotRate(int hotRowsPerSecond) {
        hotRowCount = hotRowsPerSecond * REQUEST_INTERVAL_NS / TimeUnit.SECONDS.toNanos(1);
    }

    void recordGrant(ShardLink link, int rowCount, long nowNs) {
        if (nowNs >= intervalEndNs) {
            intervalEndNs = nowNs + REQUEST_INTERVAL_NS;
            grantedRowCount = 0;
            requestedShardIds.clear();
        }
        grantedRowCount += rowCount;
        if (grantedRowCount >= hotRowCount && !hasArbiter.getAsBoolean() && requestedShardIds.add(link.getShardId())) {
            // It shares a frame with the rows' return, and shows that this shard could answer a fence.
            links.sendAfterCommit(link, new LoanMessage.EpochRequest(), 0);
        }
    }
}
