package io.hotshard.engine.transaction;

import io.hotshard.api.ScheduledCall;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.ScheduledCallHeader;

/** What a transaction needs of the scheduler. */
public interface ScheduledCallEncoder {
    /** Appends the value of a call's row to output, and returns its key. id must be from the shard's counter. */
    <A extends Record> ScheduledCall encodeCall(
            long timeMs,
            long id,
            ScheduledCallHeader header,
            TransactionFunction<A, ?> function,
            A arguments,
            ByteWriter output);
}
