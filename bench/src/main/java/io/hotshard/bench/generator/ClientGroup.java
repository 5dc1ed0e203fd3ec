package io.hotshard.bench.generator;

import io.hotshard.bench.history.CallSubmitter;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.Workload;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.net.Transports;
import io.hotshard.protocol.Directory;
import io.hotshard.ticketing.Tables;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The clients of one generator, connected ahead of the run and divided among a few event loops. */
final class ClientGroup implements AutoCloseable {
    /** Up to this size a hot client connects to every node, which also covers hot calls that run at a fan. */
    private static final int MAX_FULL_MESH_NODE_COUNT = 16;

    record Loop(
            EventLoop eventLoop,
            Directory directory,
            List<CallSubmitter> hotClients,
            List<CallSubmitter> backgroundClients,
            List<HotshardClient> watchClients) {}

    private final EventLoopGroup eventLoops;
    private final List<Loop> loops = new ArrayList<>();
    private final List<HotshardClient> clients = new ArrayList<>();
    private int nextHttpNodeIndex;

    ClientGroup(ClusterFile cluster, Dataset dataset, GeneratorShare share) {
        Workload workload = dataset.getWorkload();
        nextHttpNodeIndex = share.generatorIndex() * cluster.nodes().size() / share.generatorCount();
        eventLoops = Transports.createEventLoopGroup(share.threadCount(), "generator");
        try {
            for (int threadIndex = 0; threadIndex < share.threadCount(); threadIndex++) {
                loops.add(connectLoop(
                        cluster,
                        dataset,
                        share.countClients(workload.hot(), threadIndex),
                        share.countClients(workload.background(), threadIndex)));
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

    private Loop connectLoop(ClusterFile cluster, Dataset dataset, int hotClientCount, int backgroundClientCount) {
        EventLoop eventLoop = eventLoops.next();
        Workload.Client settings = dataset.getWorkload().client();
        Loop loop;
        try (HotshardClient client = HotshardClient.connect(cluster, ClientOptions.DEFAULT, eventLoop)) {
            loop = new Loop(eventLoop, client.getDirectory(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        }
        for (int index = 0; index < hotClientCount; index++) {
            if (settings.hotCallsUseHttp()) {
                loop.hotClients().add(new HttpSubmitter(cluster, selectHttpNodes(cluster), settings, eventLoop));
            } else {
                HotshardClient client = connectClient(cluster, settings, eventLoop);
                connectToHotEvents(client, dataset);
                loop.hotClients().add(client::submitCall);
                loop.watchClients().add(client);
            }
        }
        for (int index = 0; index < backgroundClientCount; index++) {
            HotshardClient client = connectClient(cluster, settings, eventLoop);
            client.connectToAllNodes();
            loop.backgroundClients().add(client::submitCall);
        }
        return loop;
    }

    private List<ClusterFile.Node> selectHttpNodes(ClusterFile cluster) {
        List<ClusterFile.Node> nodes = new ArrayList<>(cluster.nodes());
        Collections.rotate(nodes, nextHttpNodeIndex++);
        return nodes.subList(0, Math.min(nodes.size(), MAX_FULL_MESH_NODE_COUNT));
    }

    private HotshardClient connectClient(ClusterFile cluster, Workload.Client settings, EventLoop eventLoop) {
        ClientOptions options = ClientOptions.DEFAULT
                .withTimeout(Duration.ofMillis(settings.timeoutMs()))
                .withMaxPendingCalls(settings.maxPendingCalls())
                .withMaxCallsPerFrame(settings.maxCallsPerFrame())
                .withBatchInterval(Duration.ofNanos(settings.batchIntervalUs() * 1_000L));
        clients.add(HotshardClient.connect(cluster, options, eventLoop));
        return clients.getLast();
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
