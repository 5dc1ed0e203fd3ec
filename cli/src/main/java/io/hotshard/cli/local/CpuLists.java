package io.hotshard.cli.local;

import io.hotshard.server.config.ConfigurationException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Divides a list of CPUs, in the syntax of taskset, among nodes. */
final class CpuLists {
    private static final Pattern RANGE = Pattern.compile("([0-9]{1,4})(?:-([0-9]{1,4}))?");

    private CpuLists() {}

    /** Returns a list for each node. With fewer CPUs than nodes, neighbouring nodes share one. */
    static List<String> divideCpuList(String cpuList, int nodeCount) {
        List<String> cpus = Pattern.compile(",")
                .splitAsStream(cpuList)
                .flatMapToInt(CpuLists::parseRange)
                .distinct()
                .mapToObj(String::valueOf)
                .toList();
        if (cpus.isEmpty()) {
            throw createRangeError(cpuList);
        }
        return IntStream.range(0, nodeCount)
                .mapToObj(nodeId -> {
                    int startIndex = nodeId * cpus.size() / nodeCount;
                    int endIndex = Math.max(startIndex + 1, (nodeId + 1) * cpus.size() / nodeCount);
                    return String.join(",", cpus.subList(startIndex, endIndex));
                })
                .toList();
    }

    private static IntStream parseRange(String range) {
        Matcher matcher = RANGE.matcher(range.strip());
        if (!matcher.matches()) {
            throw createRangeError(range);
        }
        int firstCpu = Integer.parseInt(matcher.group(1));
        int lastCpu = matcher.group(2) == null ? firstCpu : Integer.parseInt(matcher.group(2));
        if (lastCpu < firstCpu) {
            throw createRangeError(range);
        }
        return IntStream.rangeClosed(firstCpu, lastCpu);
    }

    private static ConfigurationException createRangeError(String range) {
        return new ConfigurationException(
                "'" + range + "' in the CPU list is not a CPU or an ascending range; write it as in 0-3,8");
    }
}
