package io.hotshard.bench.generator;

import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.Workload;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.net.Transports;
import io.hotshard.ticketing.Tables;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The clients of one generator, connected ahead of the run and divided among a few event loops. */
final class ClientGroup implements AutoCloseable {
    /** Up to this size a hot client connects to every node, which also covers hot calls that run at a fan. */
    private static final int MAX_FULL_MESH_NODE_COUNT = 16;

    record Loop(EventLoop eventLoop, List<HotshardClient> hotClients, List<HotshardClient> backgroundClients) {}

    private final EventLoopGroup eventLoops;
    private final List<Loop> loops = new ArrayList<>();
    private final List<HotshardClient> clients = new ArrayList<>();

    ClientGroup(ClusterFile cluster, Dataset dataset, GeneratorShare share) {
        Workload workload = dataset.getWorkload();
        eventLoops = Transports.createEventLoopGroup(share.threadCount(), "generator");
        try {
            for (int threadIndex = 0; threadIndex < share.threadCount(); threadIndex++) {
                EventLoop eventLoop = eventLoops.next();
                loops.add(new Loop(
                        eventLoop,
                        connectClients(cluster, workload, eventLoop, share.countClients(workload.hot(), threadIndex)),
                        connectClients(
                                cluster, workload, eventLoop, share.countClients(workload.background(), threadIndex))));
            }
            for (Loop loop : loops) {
                loop.backgroundClients().forEach(HotshardClient::connectToAllNodes);
                loop.hotClients().forEach(client -> connectToHotEvents(client, dataset));
            }
        } catch (RuntimeException exception) {
            close();
            throw exception;
        }
    }

    List<Loop> getLoops() {
        return loops;
    }

    @Override
    public void close() {
        clients.forEach(HotshardClient::close);
        clients.clear();
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private List<HotshardClient> connectClients(
            ClusterFile cluster, Workload workload, EventLoop eventLoop, int clientCount) {
        Workload.Client settings = workload.client();
        ClientOptions options = ClientOptions.DEFAULT
                .withTimeout(Duration.ofMillis(settings.timeoutMs()))
                .withMaxPendingCalls(settings.maxPendingCalls())
                .withMaxCallsPerFrame(settings.maxCallsPerFrame())
                .withBatchInterval(Duration.ofNanos(settings.batchIntervalUs() * 1_000L));
        for (int index = 0; index < clientCount; index++) {
            clients.add(HotshardClient.connect(cluster, options, eventLoop));
        }
        return List.copyOf(clients.subList(clients.size() - clientCount, clients.size()));
    }

    private static void connectToHotEvents(HotshardClient client, Dataset dataset) {
        if (client.getDirectory().getNodeCount() <= MAX_FULL_MESH_NODE_COUNT) {
            client.connectToAllNodes();
            return;
        }
        for (int eventIndex = 0; eventIndex < dataset.getHotEventCount(); eventIndex++) {
            client.connectToPartition(Tables.EVENT, dataset.getEventId(eventIndex));
        }
    }
}
