package io.hotshard.testkit;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.ClientCore;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.core.Connector;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.client.core.PendingCall;
import io.hotshard.client.core.SeenPositions;
import io.hotshard.client.core.Watch;
import io.hotshard.client.core.WatchListener;
import io.hotshard.client.core.WatchTable;
import io.hotshard.client.core.Watcher;
import io.hotshard.protocol.Directory;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs the production client on the simulated network. */
final class SimulatedClient implements Connector {
    private final SimulatedNetwork network;
    private final int endpoint;
    private final ClientCore core;
    private final WatchTable watches;
    private final PollTimer pollTimer;

    SimulatedClient(SimulatedCluster cluster, int endpoint, RandomGenerator random) {
        this(cluster, endpoint, ClientOptions.DEFAULT.withMaxCallsPerFrame(1 << random.nextInt(8)), random);
    }

    SimulatedClient(SimulatedCluster cluster, int endpoint, ClientOptions options, RandomGenerator random) {
        this.network = cluster.getNetwork();
        this.endpoint = endpoint;
        core = new ClientCore(listSeedAddresses(cluster), null, "token", options, this, cluster.getEvents(), random);
        long pollTimeoutNs = options.timeout().toNanos();
        watches = new WatchTable(call -> core.submitCall(call, pollTimeoutNs), cluster.getEvents(), random);
        pollTimer = new PollTimer(cluster.getEvents(), random, Runnable::run, this::pollCore);
    }

    private long pollCore() {
        watches.startDuePolls();
        return Math.min(core.poll(), watches.getNextPollNs());
    }

    <A extends Record, V extends Record> Watch watchFunction(
            TransactionFunction<A, V> function, A arguments, long intervalNs, WatchListener<Result<V>> listener) {
        Watcher<Result<V>> watcher = new Watcher<>(listener);
        watches.addWatcher(EncodedCall.encodeCall(function, arguments), function.getResultCodec(), intervalNs, watcher);
        pollTimer.requestPoll();
        return watcher;
    }

    <A extends Record, V extends Record> void submitCall(
            TransactionFunction<A, V> function,
            A arguments,
            @Nullable RequestId requestId,
            long timeoutNs,
            CallCallback<Result<V>> callback) {
        core.submitCall(function, arguments, requestId, timeoutNs, callback);
        pollTimer.requestPoll();
    }

    void submitCall(PendingCall<?> call, long timeoutNs) {
        core.submitCall(call, timeoutNs);
        pollTimer.requestPoll();
    }

    void ignorePositions() {
        core.setSeenPositions(SeenPositions.NONE);
    }

    @Override
    public Connection openConnection(int nodeId, String address, Listener listener) {
        return createConnector(network, endpoint, pollTimer::requestPoll).openConnection(nodeId, address, listener);
    }

    static Map<Integer, String> listSeedAddresses(SimulatedCluster cluster) {
        Directory directory = cluster.getDirectory();
        Map<Integer, String> addresses = new TreeMap<>();
        for (int nodeId = 0; nodeId < directory.getNodeCount(); nodeId++) {
            addresses.put(nodeId, directory.getNodeAddress(nodeId));
        }
        return addresses;
    }

    /** onEvent runs after each event of a connection. */
    static Connector createConnector(SimulatedNetwork network, int endpoint, Runnable onEvent) {
        return createConnector(network, endpoint, _ -> {}, onEvent);
    }

    /** onFrame gets each received frame before the client does. */
    static Connector createConnector(
            SimulatedNetwork network, int endpoint, Consumer<byte[]> onFrame, Runnable onEvent) {
        return (nodeId, _, listener) -> network.openConnection(endpoint, nodeId, new Listener() {
            @Override
            public void receiveFrame(byte[] frame) {
                onFrame.accept(frame);
                listener.receiveFrame(frame);
                onEvent.run();
            }

            @Override
            public void handleClose(String reason) {
                listener.handleClose(reason);
                onEvent.run();
            }
        });
    }
}
