package io.hotshard.cluster.backup;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.PartitionRate;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The partitions that an operator has isolated, as a backup or an archive lists them. An entry is PARTITION, or
 * PARTITION=CALLS_PER_SECOND/NODE_CALLS_PER_SECOND for one of a shared shard.
 *
 * @param partitions those with a shard of their own
 * @param rates the others
 */
public record IsolationList(List<String> partitions, List<PartitionRate> rates, long nodeCallsPerSecond) {
    private static final Pattern SHARED_ENTRY = Pattern.compile("(.+)=([0-9]{1,18})/([0-9]{1,18})");

    public static List<String> formatEntries(ClusterState state) {
        return state.getDataShards().stream()
                .flatMap(shard -> shard.isolations().stream()
                        .filter(isolation -> !isolation.automatic())
                        .map(isolation -> isolation.partition()
                                + (shard.isShared()
                                        ? "=" + isolation.callsPerSecond() + "/" + shard.nodeCallsPerSecond()
                                        : "")))
                .toList();
    }

    static IsolationList parseEntries(List<String> entries) {
        List<String> partitions = new ArrayList<>();
        List<PartitionRate> rates = new ArrayList<>();
        long nodeCallsPerSecond = 0;
        for (String entry : entries) {
            Matcher matcher = SHARED_ENTRY.matcher(entry);
            if (matcher.matches()) {
                rates.add(new PartitionRate(matcher.group(1), Long.parseLong(matcher.group(2))));
                nodeCallsPerSecond = Long.parseLong(matcher.group(3));
            } else {
                partitions.add(entry);
            }
        }
        return new IsolationList(partitions, rates, nodeCallsPerSecond);
    }
}
