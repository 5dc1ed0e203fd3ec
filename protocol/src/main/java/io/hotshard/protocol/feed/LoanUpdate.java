package io.hotshard.protocol.feed;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What one batch has changed in a shard's loan records and fences. See journal/design/feed-and-loans.md.
 *
 * @param changeOffset where the batch's rows start in the changes of its page
 * @param ranges the update says nothing about other hashes, whose cursors are at another batch
 * @param isHandoff whether ranges leave the shard, and so have no loan or fence any more
 * @param lentHashesByLoanId the partitions in ranges of which each changed loan still has a row
 * @param isFencedByShardId whether a fence is pending, for each borrower whose lending epoch has changed
 */
public record LoanUpdate(
        int changeOffset,
        CommitHeader commit,
        List<ShardRange> ranges,
        boolean isHandoff,
        Map<Long, List<Long>> lentHashesByLoanId,
        Map<Integer, Boolean> isFencedByShardId) {
    public boolean containsHash(long partitionHash) {
        return ShardRange.containsHash(ranges, partitionHash);
    }

    /** An update omits its ranges if they are those of its predecessor. */
    static void encodeList(List<LoanUpdate> updates, ByteWriter writer) {
        writer.writeVarLong(updates.size());
        List<ShardRange> previousRanges = List.of();
        for (LoanUpdate update : updates) {
            ShardRange.encodeList(update.ranges.equals(previousRanges) ? List.of() : update.ranges, writer);
            previousRanges = update.ranges;
            update.encode(writer);
        }
    }

    static List<LoanUpdate> decodeList(ByteReader reader) {
        List<LoanUpdate> updates = new ArrayList<>();
        List<ShardRange> previousRanges = List.of();
        for (int count = reader.readLength(); count > 0; count--) {
            List<ShardRange> ranges = ShardRange.decodeList(reader);
            previousRanges = ranges.isEmpty() ? previousRanges : ranges;
            updates.add(decode(previousRanges, reader));
        }
        return updates;
    }

    private void encode(ByteWriter writer) {
        writer.writeVarLong(lentHashesByLoanId.size());
        lentHashesByLoanId.forEach((loanId, hashes) -> {
            writer.writeVarLong(loanId);
            writer.writeVarLong(hashes.size());
            hashes.forEach(writer::writeLong);
        });
        writer.writeVarLong(isFencedByShardId.size());
        isFencedByShardId.forEach((shardId, isFenced) -> {
            writer.writeVarLong(shardId);
            writer.writeBoolean(isFenced);
        });
        writer.writeVarLong(changeOffset);
        commit.encode(writer);
        writer.writeBoolean(isHandoff);
    }

    private static LoanUpdate decode(List<ShardRange> ranges, ByteReader reader) {
        Map<Long, List<Long>> loans = new LinkedHashMap<>();
        for (int count = reader.readLength(); count > 0; count--) {
            List<Long> hashes = new ArrayList<>();
            loans.put(reader.readVarLong(), hashes);
            for (int hashCount = reader.readLength(); hashCount > 0; hashCount--) {
                hashes.add(reader.readLong());
            }
        }
        Map<Integer, Boolean> fences = new LinkedHashMap<>();
        for (int count = reader.readLength(); count > 0; count--) {
            fences.put(reader.readVarInt(), reader.readBoolean());
        }
        return new LoanUpdate(
                reader.readVarInt(), CommitHeader.decode(reader), ranges, reader.readBoolean(), loans, fences);
    }
}
