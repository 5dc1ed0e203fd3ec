package io.hotshard.engine.statistics;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.protocol.ReplyFrame;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Counts the replies of one function or one partition, by status and by latency. */
public final class ReplyCounter {
    private static final int OK_INDEX = ErrorCode.values().length;

    private final long[] latencyBucketCounts = new long[Latencies.BUCKET_COUNT];
    private long latencySumUs;
    /** In the order of {@link #listStatusNames}. */
    private long[] statusCounts = new long[OK_INDEX + 1];

    /** Returns every status that a reply of function can have: the error codes, OK, and then its rejections. */
    public static List<String> listStatusNames(TransactionFunction<?, ?> function) {
        return Stream.of(
                        Arrays.stream(ErrorCode.values()).map(ErrorCode::name),
                        Stream.of("OK"),
                        function.getRejections().stream().map(Result::formatStatus))
                .flatMap(names -> names)
                .toList();
    }

    static int readStatusIndex(byte[] reply, int offset, int length) {
        int ordinal =
                reply[offset + 1] >= 0 ? reply[offset + 1] : new ByteReader(reply, offset + 1, length - 1).readVarInt();
        return (reply[offset] == ReplyFrame.ERROR ? 0 : OK_INDEX) + ordinal;
    }

    void countStatus(int statusIndex, int replyCount) {
        if (statusIndex >= statusCounts.length) {
            statusCounts = Arrays.copyOf(statusCounts, statusIndex + 1);
        }
        statusCounts[statusIndex] += replyCount;
    }

    void recordLatency(long latencyUs, int replyCount) {
        latencyBucketCounts[Latencies.getBucket(latencyUs)] += replyCount;
        latencySumUs += latencyUs * replyCount;
    }

    Latencies getLatencies() {
        return new Latencies(Arrays.stream(latencyBucketCounts).boxed().toList(), latencySumUs);
    }

    /** Omits zeros, and a stored result's rejection that only another version of function declares. */
    Map<String, Long> getCountsByStatus(TransactionFunction<?, ?> function) {
        List<String> names = listStatusNames(function);
        Map<String, Long> countsByStatus = new TreeMap<>();
        for (int index = 0; index < Math.min(names.size(), statusCounts.length); index++) {
            if (statusCounts[index] > 0) {
                // A rejection can have the name of an error code.
                countsByStatus.merge(names.get(index), statusCounts[index], Long::sum);
            }
        }
        return countsByStatus;
    }

    HotPartition.Replies computeRates(double seconds) {
        long errorCount = Arrays.stream(statusCounts, 0, OK_INDEX).sum();
        long rejectionCount =
                Arrays.stream(statusCounts, OK_INDEX + 1, statusCounts.length).sum();
        Latencies latencies = getLatencies();
        return new HotPartition.Replies(
                Math.round(statusCounts[OK_INDEX] / seconds),
                Math.round(rejectionCount / seconds),
                Math.round(errorCount / seconds),
                latencies.estimateQuantileMs(0.5),
                latencies.estimateQuantileMs(0.99));
    }
}
