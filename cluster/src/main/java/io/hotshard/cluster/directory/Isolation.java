package io.hotshard.cluster.directory;

import io.hotshard.api.PartitionKind;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The decision to keep a partition on a dedicated shard.
 *
 * @param partition such as event:42
 * @param automatic whether the controller decided it, and so ends it when the partition has cooled
 * @param callsPerSecond the expected peak, or 0 if the partition has its shard to itself
 */
public record Isolation(String partition, boolean automatic, long callsPerSecond) {
    private static final Pattern PARTITION = Pattern.compile("(\\w{1,100}):(-?[0-9]{1,19})");

    public Isolation(String partition, boolean automatic) {
        this(partition, automatic, 0);
    }

    /** Returns the hash of a partition such as event:42, or throws IllegalArgumentException. */
    public static long hashPartition(String partition) {
        Matcher matcher = PARTITION.matcher(partition);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("partition '" + partition + "' is not KIND:ID, such as event:42");
        }
        return PartitionKind.define(matcher.group(1)).hashPartition(Long.parseLong(matcher.group(2)));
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
