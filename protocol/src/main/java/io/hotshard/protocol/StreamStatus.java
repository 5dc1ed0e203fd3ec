package io.hotshard.protocol;

import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * What the receiver of a stream of calls tells its sender in every {@link ReplyFrame}. Each status replaces the last.
 *
 * <pre>
 * busy:1 overloaded:1 ackedSequence:4 highCredit:4 normalCredit:4 reserveCredit:4
 * timeNs:8 intervalUs:4 serviceDurationMs:4 writesPerSecond:4 largeReaderCount:4 maxReadsPerSecond:4
 * </pre>
 *
 * @param busy whether the sender must await an acknowledgement before it sends again
 * @param overloaded whether calls keep arriving faster than the shard executes them, so that senders must shed some
 * @param ackedSequence the last {@link CallFrame} received, or 0 if the receiver has no stream with the sender
 * @param highCredit the number of HIGH calls that frames after ackedSequence may hold
 * @param normalCredit the same for NORMAL calls
 * @param reserveCredit the further NORMAL calls that they may hold for partitions that have no backlog at the sender
 * @param timeNs the receiver's monotonic time
 * @param intervalUs the usual time between two answers
 * @param serviceDurationMs how long the receiver has been serving calls without a stall
 */
public record StreamStatus(
        boolean busy,
        boolean overloaded,
        int ackedSequence,
        int highCredit,
        int normalCredit,
        int reserveCredit,
        long timeNs,
        int intervalUs,
        int serviceDurationMs,
        ReadLimits readLimits) {

    public static final StreamStatus NONE = new StreamStatus(false, false, 0, 0, 0, 0, 0, 0, 0);

    static final int ENCODED_BYTES = 2 + 6 * Integer.BYTES + Long.BYTES + ReadLimits.ENCODED_BYTES;

    /** Creates a status that limits no reads. */
    public StreamStatus(
            boolean busy,
            boolean overloaded,
            int ackedSequence,
            int highCredit,
            int normalCredit,
            int reserveCredit,
            long timeNs,
            int intervalUs,
            int serviceDurationMs) {
        this(
                busy,
                overloaded,
                ackedSequence,
                highCredit,
                normalCredit,
                reserveCredit,
                timeNs,
                intervalUs,
                serviceDurationMs,
                ReadLimits.NONE);
    }

    public int getCredit(Priority priority) {
        return priority == Priority.HIGH ? highCredit : normalCredit;
    }

    void encode(ByteWriter writer) {
        writer.writeBoolean(busy);
        writer.writeBoolean(overloaded);
        writer.writeInt(ackedSequence);
        writer.writeInt(highCredit);
        writer.writeInt(normalCredit);
        writer.writeInt(reserveCredit);
        writer.writeLong(timeNs);
        writer.writeInt(intervalUs);
        writer.writeInt(serviceDurationMs);
        readLimits.encode(writer);
    }

    static StreamStatus decode(ByteReader reader) {
        return new StreamStatus(
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readLong(),
                reader.readInt(),
                reader.readInt(),
                ReadLimits.decode(reader));
    }
}
