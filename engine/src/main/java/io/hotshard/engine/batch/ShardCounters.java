package io.hotshard.engine.batch;

/**
 * The values of {@link ShardMetadata} from which a restored shard continues.
 *
 * @param idOriginMs the time from which the clock's lower bound for IDs counts
 */
public record ShardCounters(long timeMs, long expiryFloorMs, long lastId, long idOriginMs) {
    /** Returns counters that are behind neither these nor other. */
    public ShardCounters mergeWith(ShardCounters other) {
        return new ShardCounters(
                Math.max(timeMs, other.timeMs),
                Math.max(expiryFloorMs, other.expiryFloorMs),
                Math.max(lastId, other.lastId),
                Math.min(idOriginMs, other.idOriginMs));
    }
}
