package sample;

import io.hotshard.api.*;
import java.util.List;

public final class AuctionApplication implements Application {
    public record Lot(@PartitionId long siteId, long updateTimeMs) {}
    public record Request(long homeId, long ownerId) {}
    public record Times(long previousTimeMs, long timeMs) {}

    static final PartitionKind SITE = PartitionKind.define("site");
    static final Table<Lot> LOTS = Table.defineLendable(1, "lots", SITE, Lot.class);
    static final TransactionFunction<Request, Times> UPDATE_LOT = TransactionFunction.define("updateLot", Request.class, Times.class)
            .homeIn(SITE, Request::homeId)
            .writes((context, request) -> {
                Lot lot = context.get(LOTS, request.ownerId());
                context.put(LOTS, new Lot(request.ownerId(), context.getTimeMs()));
                return Result.ok(new Times(lot == null ? 0 : lot.updateTimeMs(), context.getTimeMs()));
            });
    /** Occupies the executor for 30 ms, so that a signal can pause the node during a call. */
    static final TransactionFunction<Request, Times> COMPUTE_REPORT = TransactionFunction.define("computeReport", Request.class, Times.class)
            .homeIn(SITE, Request::homeId)
            .reads((context, request) -> {
                byte[] buffer = new byte[200_000];
                for (long startNs = System.nanoTime(); System.nanoTime() - startNs < 30_000_000; ) {
                    buffer[0] = (byte) java.util.Arrays.hashCode(buffer);
                }
                return Result.ok(new Times(0, buffer[0]));
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(LOTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(UPDATE_LOT, COMPUTE_REPORT);
    }
}
