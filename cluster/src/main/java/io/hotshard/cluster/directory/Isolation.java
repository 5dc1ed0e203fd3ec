package io.hotshard.cluster.directory;

import io.hotshard.protocol.json.PartitionName;
import java.util.regex.Pattern;

/**
 * The decision to keep a partition on a dedicated shard.
 *
 * @param partition such as event:42
 * @param automatic whether the controller decided it, and so ends it when the partition has cooled
 * @param callsPerSecond the expected peak, or 0 once the partition is on a shard that is not shared
 */
public record Isolation(String partition, boolean automatic, long callsPerSecond) {
    private static final Pattern LEADING_ZEROS = Pattern.compile("(?<=:)-0*(?=0$)|(?<=:|:-)0+(?=[0-9])");

    /** Leaders report a partition's load by the digest of a quoted ID, and by an integer without leading zeros. */
    public Isolation {
        if (partition.endsWith("\"")) {
            partition = PartitionName.parse(partition).formatWithInteger();
        } else {
            partition = LEADING_ZEROS.matcher(partition).replaceFirst("");
        }
    }

    public Isolation(String partition, boolean automatic) {
        this(partition, automatic, 0);
    }

    /** Returns the hash of a partition such as event:42, or throws IllegalArgumentException. */
    public static long hashPartition(String partition) {
        return PartitionName.parse(partition).getHash();
    }

    boolean hasValidPartition() {
        try {
            var _ = getHash();
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    public Isolation withCallsPerSecond(long newCallsPerSecond) {
        return new Isolation(partition, automatic, newCallsPerSecond);
    }

    public long getHash() {
        return hashPartition(partition);
    }
}
