package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.controller.Command;
import io.hotshard.testkit.CrowdApplication.Count;
import io.hotshard.testkit.CrowdApplication.Request;
import io.hotshard.transport.relay.RelayRouter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The churn workload on eight nodes with limited CPUs and default settings. Purchases of one event arrive in an open
 * loop, each paid order is refunded 100 to 300 ms later, and deposits reach all shards meanwhile.
 */
final class CrowdScenario implements AutoCloseable {
    /** Where the hot event is. */
    enum Placement {
        /** On a general shard, until the controller isolates it. */
        AUTOMATIC,
        /** On a general shard throughout. */
        GENERAL,
        /** On its own shard from the start. */
        ISOLATED
    }

    /** One simulated call stands for this many. scripts/simulate can change it. */
    static final int CALL_SCALE = Integer.getInteger("simulation.callScale", 10);

    private static final int ATTEMPTS_PER_SECOND = 60_000 / CALL_SCALE;
    private static final int NODE_COUNT = 8;
    private static final int BACKGROUND_CLIENT_COUNT = 4;
    /** Not scaled, because these calls cost packets and fsyncs, not execution. */
    private static final int BACKGROUND_CALLS_PER_SECOND = 333 * NODE_COUNT;

    private static final int FAN_COUNT = 2_000_000;
    private static final int LOG_SEGMENT_BYTES = 512 * 1024;
    private static final long EVENT_ID = 45;
    private static final long EVENT_HASH = CrowdApplication.EVENT.hashPartition(EVENT_ID);
    private static final long TIMEOUT_MS = 60_000;

    final SimulatedCluster cluster;
    private final CrowdApplication application = new CrowdApplication(this::chargeCall);
    private final Crowd crowd;
    private final EventQueue events;
    private final SplittableRandom random;
    private final SimulatedShard hotShard;
    private final SimulatedNode hotNode;
    private final List<SimulatedClient> hotClients;
    private final List<SimulatedClient> backgroundClients;
    private final Map<TransactionFunction<?, ?>, CallRecorder> recorders = new HashMap<>();
    private @Nullable CallRecorder quietCalls;
    private int pendingCallCount;
    private long minOrderCount;
    private long maxOrderCount;

    CrowdScenario(long seed, Crowd crowd) {
        this(seed, crowd, Placement.AUTOMATIC);
    }

    CrowdScenario(long seed, Crowd crowd, Placement placement) {
        this.crowd = crowd;
        random = new SplittableRandom(seed);
        SplittableRandom stallRandom = random.split(); // All crowds of one seed meet the same stalls.
        cluster = new SimulatedCluster(
                seed,
                application,
                new ClusterOptions(NODE_COUNT, NODE_COUNT, 3, 1, 1, 0.5, createShardOptions())
                        .withControlPlane(createControlOptions(placement), 0, NODE_COUNT)
                        .withRelayThreshold(RelayRouter.DEFAULT_FRAMES_PER_SECOND));
        events = cluster.getEvents();
        cluster.waitUntilHealthy(TIMEOUT_MS);
        if (placement == Placement.ISOLATED) {
            isolateEvent();
        }
        hotClients = createClients(crowd.clientCount, crowd.options);
        backgroundClients = createClients(BACKGROUND_CLIENT_COUNT, ClientOptions.DEFAULT);
        cluster.runFor(3_000); // Each shard's leadership reaches its preferred node.
        hotShard =
                cluster.getShard(cluster.getLatestState().getOwner(EVENT_HASH).shardId());
        hotNode = Objects.requireNonNull(hotShard.findLeader()).getNode();
        CpuCosts costs = CpuCosts.TWO_CORE_MACHINE.scaleCalls(CALL_SCALE);
        cluster.getNodes().forEach(node -> node.getCpu().setCosts(costs, stallRandom.split()));
    }

    SimulatedShard getHotShard() {
        return hotShard;
    }

    /** Returns the node that led the hot shard at the start. */
    SimulatedNode getHotNode() {
        return hotNode;
    }

    /** Offers loadFactor times the on-sale's rate for secondCount seconds, and reports the calls that ended then. */
    CrowdReport runLoad(double loadFactor, int secondCount) {
        long startNs = events.getMonotonicNs();
        long endNs = startNs + secondCount * 1_000L * EventQueue.MS;
        application.getFunctions().forEach(function -> recorders.put(function, new CallRecorder(startNs, secondCount)));
        SimulatedCpu.Usage startUsage = hotNode.getCpu().getUsage();
        long startTerm = hotShard.getTerm();
        scheduleArrivals(application.purchase, hotClients, loadFactor * ATTEMPTS_PER_SECOND, endNs);
        scheduleArrivals(application.deposit, backgroundClients, BACKGROUND_CALLS_PER_SECOND, endNs);
        cluster.runFor(secondCount * 1_000L);
        return new CrowdReport(
                getRecorder(application.purchase),
                getRecorder(application.refund),
                getRecorder(application.deposit),
                hotNode.getCpu().getUsage().computeRates(startUsage, secondCount),
                hotShard.getTerm() - startTerm);
    }

    /** Makes the hot clients also call the hot shard's other events, and returns the recorder of those calls. */
    CallRecorder scheduleQuietCalls(int callsPerSecond, int secondCount) {
        quietCalls = new CallRecorder(events.getMonotonicNs(), secondCount);
        long[] eventIds = LongStream.iterate(EVENT_ID + 1, id -> id + 1)
                .filter(id -> cluster.getShard(
                                cluster.getDirectory().findShardId(CrowdApplication.EVENT.hashPartition(id)))
                        .equals(hotShard))
                .limit((long) callsPerSecond * secondCount)
                .toArray();
        for (int index = 0; index < eventIds.length; index++) {
            Call call = new Call(
                    hotClients.get(random.nextInt(hotClients.size())),
                    application.hold,
                    new Request(eventIds[index], 1));
            events.schedule(index * 1_000L * EventQueue.MS / callsPerSecond, () -> call.submitCall(null));
        }
        return quietCalls;
    }

    /** Waits for all calls, and checks the event's order count against their results and NOT_APPLIED errors. */
    void auditOrders() {
        recorders.replaceAll((_, _) -> new CallRecorder(events.getMonotonicNs(), 1));
        events.runUntil(() -> pendingCallCount == 0, TIMEOUT_MS, () -> "pendingCallCount=" + pendingCallCount);
        long orderCount = TicketingScenario.requireOk(
                        cluster.getRequests().executeRequest(application.countOrders, new Request(EVENT_ID, 0)))
                .value();
        assertTrue(
                orderCount >= minOrderCount && orderCount <= maxOrderCount,
                "orderCount=" + orderCount + " is outside " + minOrderCount + " to " + maxOrderCount);
    }

    @Override
    public void close() {
        cluster.close();
    }

    /** Returns the defaults, but with small log segments, since the simulated disks are in the heap. */
    static ShardOptions createShardOptions() {
        return createShardOptions(LOG_SEGMENT_BYTES);
    }

    static ShardOptions createShardOptions(int logSegmentBytes) {
        ShardOptions defaults = ShardOptions.createDefault(EventQueue.START_WALL_TIME_MS, 1L << 30);
        return new ShardOptions(
                defaults.clusterCreationTimeMs(),
                defaults.resultRetentionMs(),
                defaults.maxRowMemoryBytes(),
                defaults.resultMemoryBytes(),
                defaults.maxQueuedBytes(),
                defaults.minUsableDiskBytes(),
                logSegmentBytes,
                defaults.minCheckpointIntervalBytes(),
                defaults.electionTimeoutMs(),
                defaults.batchIntervalUs());
    }

    private static ControlOptions createControlOptions(Placement placement) {
        ControlOptions defaults = ControlOptions.createDefault(1L << 32);
        return new ControlOptions(
                defaults.pollIntervalMs(),
                defaults.repairDelayMs(),
                defaults.balanceDelayMs(),
                placement == Placement.GENERAL ? Integer.MAX_VALUE : defaults.hotCallsPerSecond(),
                defaults.isolationDelayMs(),
                defaults.rowMemoryBytes());
    }

    private void isolateEvent() {
        ControlledCluster control = new ControlledCluster(cluster);
        assertNull(control.runCommand(0, new Command.Isolate("event:" + EVENT_ID)));
        control.waitForState(state -> state.isPartitionPlaced(EVENT_HASH), TIMEOUT_MS);
    }

    private List<SimulatedClient> createClients(int clientCount, ClientOptions options) {
        return Stream.generate(
                        () -> new SimulatedClient(cluster, cluster.getNetwork().addEndpoint(), options, random.split()))
                .limit(clientCount)
                .toList();
    }

    private void chargeCall() {
        cluster.chargeCall();
    }

    private CallRecorder getRecorder(TransactionFunction<?, ?> function) {
        return Objects.requireNonNull(function.equals(application.hold) ? quietCalls : recorders.get(function));
    }

    /** Starts a Poisson process of calls that ends at endNs. */
    private void scheduleArrivals(
            TransactionFunction<Request, Count> function,
            List<SimulatedClient> clients,
            double callsPerSecond,
            long endNs) {
        long delayNs = (long) (random.nextExponential() * 1e9 / callsPerSecond);
        if (delayNs < endNs - events.getMonotonicNs()) {
            events.schedule(delayNs, () -> {
                SimulatedClient client = clients.get(random.nextInt(clients.size()));
                new Call(client, function, new Request(EVENT_ID, random.nextInt(FAN_COUNT))).submitCall(null);
                scheduleArrivals(function, clients, callsPerSecond, endNs);
            });
        }
    }

    private final class Call implements CallCallback<Result<Count>> {
        private final SimulatedClient client;
        private final TransactionFunction<Request, Count> function;
        private final Request request;
        private final boolean isPurchase;
        private final int addedOrderCount;
        private long startNs;
        private int submitCount;
        private boolean possiblyApplied;

        Call(SimulatedClient client, TransactionFunction<Request, Count> function, Request request) {
            this.client = client;
            this.function = function;
            this.request = request;
            isPurchase = function.equals(application.purchase);
            addedOrderCount = isPurchase ? 1 : function.equals(application.refund) ? -1 : 0;
            pendingCallCount++;
        }

        void submitCall(@Nullable RequestId requestId) {
            if (submitCount++ == 0) {
                startNs = events.getMonotonicNs();
            }
            ClientOptions options = isPurchase ? crowd.options : ClientOptions.DEFAULT;
            client.submitCall(function, request, requestId, options.timeout().toNanos(), this);
        }

        @Override
        public void handleResult(Result<Count> result) {
            pendingCallCount--;
            minOrderCount += addedOrderCount;
            maxOrderCount += addedOrderCount;
            getRecorder(function).recordResult(startNs, events.getMonotonicNs());
            if (isPurchase) {
                Call refund = new Call(client, application.refund, request);
                events.schedule(random.nextLong(100, 300) * EventQueue.MS, () -> refund.submitCall(null));
            }
        }

        @Override
        public void handleError(CallException error) {
            possiblyApplied |= error.getOutcome() != Outcome.NOT_APPLIED;
            if (isPurchase && submitCount < crowd.maxSubmitCount) {
                submitCall(error.getRequestId());
                return;
            }
            pendingCallCount--;
            if (possiblyApplied) {
                minOrderCount += Math.min(0, addedOrderCount);
                maxOrderCount += Math.max(0, addedOrderCount);
            }
            getRecorder(function).recordError();
        }
    }
}
