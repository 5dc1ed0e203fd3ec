package io.hotshard.bench.scenario;

import io.hotshard.bench.workload.Workload;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.net.Addresses;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The arguments that all hosts of a scenario share. A host's index is its node ID, and the generators and then the consumers follow the nodes.
 *
 * @param clusterDirectory the output of 'init'
 * @param shardCount the cluster's initial shard count
 * @param coordinatorAddress the address of the barriers; the generators use the next port
 * @param launcher the hotshard command, for child processes
 */
public record ScenarioContext(
        Scenario scenario,
        Path clusterDirectory,
        ClusterFile cluster,
        int shardCount,
        List<String> generatorHosts,
        List<String> consumerHosts,
        InetSocketAddress coordinatorAddress,
        Path dataDirectory,
        Path outputDirectory,
        Path launcher,
        @Nullable Path referenceCommand,
        PrintStream log) {
    int getServerCount() {
        return cluster.nodes().size();
    }

    int getHostCount() {
        return getFirstConsumerIndex() + consumerHosts.size();
    }

    int getFirstConsumerIndex() {
        return getServerCount() + generatorHosts.size();
    }

    boolean isGenerator(int hostIndex) {
        return !isServer(hostIndex) && hostIndex < getFirstConsumerIndex();
    }

    boolean isServer(int hostIndex) {
        return hostIndex < getServerCount();
    }

    String getHostName(int hostIndex) {
        if (hostIndex >= getFirstConsumerIndex()) {
            return consumerHosts.get(hostIndex - getFirstConsumerIndex());
        }
        return isServer(hostIndex)
                ? Addresses.parseAddress(cluster.getNode(hostIndex).address()).getHostString()
                : generatorHosts.get(hostIndex - getServerCount());
    }

    /** Returns the index of the only host with this name, or of the node with this host:port. */
    int findHostIndex(String host) {
        int[] indexes = IntStream.range(0, getHostCount())
                .filter(index -> host.equals(getHostName(index))
                        || (isServer(index)
                                && host.equals(cluster.getNode(index).address())))
                .toArray();
        if (indexes.length != 1) {
            throw new IllegalArgumentException("host=" + host + " matches " + indexes.length
                    + " of the servers, generators and consumers; expected 1");
        }
        return indexes[0];
    }

    String getGeneratorAddress() {
        return "[" + coordinatorAddress.getHostString() + "]:" + (coordinatorAddress.getPort() + 1);
    }

    Workload createWorkload(Scenario.Run run) {
        return scenario.createWorkload(run, shardCount);
    }

    boolean hasReference(Scenario.Run run) {
        return referenceCommand != null && run.referenceSeconds() > 0;
    }

    void logEvent(String event) {
        log.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + event);
    }
}
