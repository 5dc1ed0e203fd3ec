package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Outcome;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.protocol.RelayCandidates;
import io.hotshard.testkit.CrowdApplication.Count;
import io.hotshard.testkit.CrowdApplication.Request;
import io.hotshard.transport.relay.RelayRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * A large cluster with limited CPUs and default settings: one-core servers, and reserved two-core ones. It serves the
 * churn workload on an isolated event, or on {@link TourDates}, beside the {@link BackgroundMix}. At 1,000 nodes both have their full rate, and
 * a smaller cluster gets a proportional part.
 */
final class ScaleScenario implements AutoCloseable {
    static final long SALE_EVENT_ID = 0;
    static final int ZONE_COUNT = 3;

    /** Selects {@link RentedMachines}, and the background of a tour on them. */
    private static final boolean IS_RENTED = Boolean.getBoolean("simulation.rented");

    private static final int FULL_NODE_COUNT = 1_000;
    private static final int FULL_SALE_NODE_COUNT = 300;
    private static final int FULL_PURCHASES_PER_SECOND = 57_000;
    private static final int FULL_SALE_CLIENT_COUNT = 320;

    /** Not scaled, because a popular event's packets depend on it. */
    private static final int BACKGROUND_CLIENT_COUNT = 64;

    private static final int RENTED_BACKGROUND_CLIENT_COUNT = 120;

    /** The reserved nodes besides the sale's relays: three for its replicas, and six for other events. */
    private static final int RESERVED_REPLICA_COUNT = 9;

    /** The reserved nodes of a tour: its replicas take those that no relay needs. */
    private static final int MIN_TOUR_NODE_COUNT = 27;

    private static final double TOUR_NODE_FRACTION = 0.3;

    private static final int LOG_SEGMENT_BYTES = 128 * 1024;
    private static final int ONE_CORE_SLOWDOWN = 2;
    private static final int FAN_COUNT = 2_000_000;
    private static final int AUDITED_EVENT_COUNT = 20;

    final ControlledCluster control;
    final long isolationMs;
    final PaidOrderGaps gaps = new PaidOrderGaps();

    /** One report for each call of {@link #runSecond}. */
    final List<ScaleReport> waitReports = new ArrayList<>();

    private final CrowdApplication application = new CrowdApplication(this::chargeCall);
    private final Long2LongCounterMap minOrderCountsByEventId = new Long2LongCounterMap(0);
    private final Long2LongCounterMap maxOrderCountsByEventId = new Long2LongCounterMap(0);
    private final SequencedSet<Call> pendingCalls = new LinkedHashSet<>();
    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final SplittableRandom random;
    private final BackgroundMix background;
    private final double[] purchaseRatesByDate;
    private final int[] recentFanIds;
    private final List<SimulatedClient> saleClients;
    private final List<SimulatedClient> backgroundClients;
    private CallRecorder purchaseRecorder = new CallRecorder(0, 1);
    private CallRecorder backgroundRecorder = new CallRecorder(0, 1);
    private int scheduledRefundCount;
    private int saleFanCount;

    /** With hasThreeZones, the network and the disks are slower, and the sale has its full rate from 300 nodes on. */
    ScaleScenario(long seed, int nodeCount, boolean hasThreeZones) {
        this(seed, nodeCount, hasThreeZones, null);
    }

    ScaleScenario(long seed, int nodeCount, boolean hasThreeZones, @Nullable TourDates tour) {
        double loadFraction = (double) nodeCount / (IS_RENTED ? FULL_SALE_NODE_COUNT : FULL_NODE_COUNT);
        int reservedNodeCount = RESERVED_REPLICA_COUNT + RelayCandidates.countRelays(nodeCount);
        double saleFraction = hasThreeZones && nodeCount >= FULL_SALE_NODE_COUNT ? 1 : loadFraction;
        if (tour != null) {
            reservedNodeCount = Math.max(
                    MIN_TOUR_NODE_COUNT, ZONE_COUNT * (int) Math.round(TOUR_NODE_FRACTION * nodeCount / ZONE_COUNT));
        } else if (hasThreeZones) {
            // Each zone has a spare, and an equal number of nodes.
            reservedNodeCount = ZONE_COUNT * (Math.ceilDiv(reservedNodeCount, ZONE_COUNT) + 1);
        }
        int shardCount = nodeCount - reservedNodeCount;
        random = new SplittableRandom(seed);
        background = new BackgroundMix(application, loadFraction);
        purchaseRatesByDate = tour == null
                ? new double[] {saleFraction * FULL_PURCHASES_PER_SECOND}
                : IntStream.range(0, TourDates.COUNT)
                        .mapToDouble(tour::getPurchasesPerSecond)
                        .toArray();
        recentFanIds = new int
                [IS_RENTED && tour != null
                        ? (int) Arrays.stream(purchaseRatesByDate).sum()
                        : 0];
        cluster = new SimulatedCluster(
                seed,
                application,
                new ClusterOptions(
                        nodeCount,
                        shardCount,
                        3,
                        1,
                        hasThreeZones ? 2 : 1,
                        hasThreeZones ? 4 : 0.5,
                        CrowdScenario.createShardOptions(LOG_SEGMENT_BYTES),
                        new ClusterOptions.ControlPlane(
                                nodeCount,
                                reservedNodeCount,
                                hasThreeZones ? ZONE_COUNT : nodeCount,
                                ControlOptions.createDefault(1L << 32)),
                        RelayRouter.DEFAULT_FRAMES_PER_SECOND,
                        HeapBudget.DEFAULT_BYTES,
                        true));
        control = new ControlledCluster(cluster);
        events = cluster.getEvents();
        cluster.waitUntilHealthy(ControlledCluster.TIMEOUT_MS);
        isolationMs = tour == null
                ? isolateDates(new Command.Isolate("event:" + SALE_EVENT_ID), 1)
                : isolateDates(tour.createCommand(), TourDates.ANNOUNCED_COUNT);
        saleClients = createClients(Math.max(1, (int) (saleFraction * FULL_SALE_CLIENT_COUNT)));
        backgroundClients = createClients(IS_RENTED ? RENTED_BACKGROUND_CLIENT_COUNT : BACKGROUND_CLIENT_COUNT);
        for (SimulatedNode node : cluster.getNodes()) {
            if (IS_RENTED) {
                RentedMachines.configureCpu(events, node.getCpu(), random.split());
            } else {
                node.getCpu().setCosts(CpuCosts.TWO_CORE_MACHINE, random.split());
                setSlowdown(node, 1);
            }
        }
    }

    static ShardRecord getOwner(ClusterState state, long eventId) {
        return state.getOwner(CrowdApplication.EVENT.hashPartition(eventId));
    }

    List<SimulatedNode> getGeneralNodes() {
        return cluster.getNodes().subList(0, cluster.getOptions().shardCount());
    }

    SimulatedNode getLeaderNode(long eventId) {
        return Objects.requireNonNull(
                        cluster.getShard(getOwner(control.getState(), eventId).shardId())
                                .findLeader())
                .getNode();
    }

    /** Returns the nodes in the zone of the hottest event's leader. */
    List<SimulatedNode> listNodesInLeaderZone() {
        int zoneIndex = getLeaderNode(SALE_EVENT_ID).getNodeId() % ZONE_COUNT;
        return cluster.getNodes().stream()
                .filter(node -> node.getNodeId() % ZONE_COUNT == zoneIndex)
                .toList();
    }

    /** Makes node factor times slower than other machines of its kind. */
    void setSlowdown(SimulatedNode node, int factor) {
        boolean reserved = control.getState().getNode(node.getNodeId()).reserved();
        node.getCpu().setCostFactor(reserved ? factor : factor * ONE_CORE_SLOWDOWN);
    }

    /** Does what 'hotshard isolate' does, and returns its duration in ms. */
    private long isolateDates(Command command, int dateCount) {
        long startNs = events.getMonotonicNs();
        assertNull(control.runCommand(0, command));
        for (int dateIndex = 0; dateIndex < dateCount; dateIndex++) {
            long eventId = -dateIndex;
            control.waitForState(state -> getOwner(state, eventId).dedicated(), ControlledCluster.TIMEOUT_MS);
        }
        return (events.getMonotonicNs() - startNs) / EventQueue.MS;
    }

    /** Offers the sale and a multiple of the background in an open loop for secondCount seconds, and reports the calls that ended then. */
    ScaleReport runLoad(double backgroundFactor, int secondCount) {
        long startNs = events.getMonotonicNs();
        long endNs = startNs + secondCount * 1_000L * EventQueue.MS;
        purchaseRecorder = new CallRecorder(startNs, secondCount);
        backgroundRecorder = new CallRecorder(startNs, secondCount);
        List<SimulatedCpu.Usage> startUsages = listUsages();
        long startTermSum = sumTerms();
        IntStream.range(0, purchaseRatesByDate.length)
                .forEach(dateIndex ->
                        scheduleArrivals(purchaseRatesByDate[dateIndex], endNs, () -> submitPurchase(-dateIndex)));
        scheduleArrivals(backgroundFactor * background.getCallsPerSecond(), endNs, this::submitBackgroundCall);
        cluster.runFor(secondCount * 1_000L);
        List<SimulatedCpu.Usage> endUsages = listUsages();
        return new ScaleReport(
                purchaseRecorder,
                backgroundRecorder,
                IntStream.range(0, endUsages.size())
                        .mapToObj(nodeId -> endUsages.get(nodeId).computeRates(startUsages.get(nodeId), secondCount))
                        .toList(),
                sumTerms() - startTermSum,
                pendingCalls.isEmpty() ? 0 : (endNs - pendingCalls.getFirst().startNs) / EventQueue.MS,
                control.getState());
    }

    void waitForArbiters(List<SimulatedNode> lostNodes) {
        waitUntilAllShards(
                "arbiters",
                (_, shard) -> lostNodes.stream()
                        .noneMatch(node -> shard.replicas().listVoterNodeIds().contains(node.getNodeId())));
    }

    /** Waits until no shard has an arbiter or depends on one zone. */
    void waitUntilSpread() {
        waitUntilAllShards(
                "spreading",
                (state, shard) -> shard.replicas().arbiterNodeIds().isEmpty()
                        && new ZoneSpread(state, shard.getDataNodeIds())
                                .findCriticalZone()
                                .isEmpty());
    }

    void waitUntilAllShards(String activity, BiPredicate<ClusterState, ShardRecord> condition) {
        for (int second = 0; ; second++) {
            ClusterState state = control.getState();
            List<ShardRecord> pendingShards = state.getShards().stream()
                    .filter(shard -> !shard.replicas().isStable() || !condition.test(state, shard))
                    .toList();
            if (pendingShards.isEmpty()) {
                return;
            }
            assertTrue(second < ControlledCluster.TIMEOUT_MS / 1_000, () -> activity + " left " + pendingShards);
            runSecond(activity, pendingShards.size());
        }
    }

    /** Continues the load during a wait, and prints a row that starts with activity and progressCount. */
    void runSecond(String activity, int progressCount) {
        waitReports.add(runLoad(1, 1));
        System.out.printf(
                "  %-12s%5d  %s%n",
                activity, progressCount, waitReports.getLast().formatRow());
    }

    /** Waits for all calls, and checks the busiest events' order counts against the results and NOT_APPLIED errors. */
    void auditOrders() {
        purchaseRecorder = new CallRecorder(events.getMonotonicNs(), 1);
        backgroundRecorder = purchaseRecorder;
        events.runUntil(
                () -> pendingCalls.isEmpty() && scheduledRefundCount == 0,
                ControlledCluster.TIMEOUT_MS,
                () -> "pendingCallCount=" + pendingCalls.size());
        for (long eventId = 1L - purchaseRatesByDate.length; eventId < AUDITED_EVENT_COUNT; eventId++) {
            long orderCount = TicketingScenario.requireOk(
                            cluster.getRequests().executeRequest(application.countOrders, new Request(eventId, 0)))
                    .value();
            long minCount = minOrderCountsByEventId.get(eventId);
            long maxCount = maxOrderCountsByEventId.get(eventId);
            assertTrue(
                    orderCount >= minCount && orderCount <= maxCount,
                    "orderCount=%d of eventId=%d is outside %d to %d"
                            .formatted(orderCount, eventId, minCount, maxCount));
        }
    }

    @Override
    public void close() {
        cluster.close();
    }

    private List<SimulatedClient> createClients(int clientCount) {
        return Stream.generate(() -> new SimulatedClient(
                        cluster, cluster.getNetwork().addEndpoint(), ClientOptions.DEFAULT, random.split()))
                .limit(clientCount)
                .toList();
    }

    private void chargeCall() {
        cluster.chargeCall();
    }

    private List<SimulatedCpu.Usage> listUsages() {
        return cluster.getNodes().stream().map(node -> node.getCpu().getUsage()).toList();
    }

    private long sumTerms() {
        return cluster.getShards().stream().mapToLong(SimulatedShard::getTerm).sum();
    }

    /** Starts a Poisson process that ends at endNs. */
    private void scheduleArrivals(double callsPerSecond, long endNs, Runnable arrival) {
        long delayNs = (long) (random.nextExponential() * 1e9 / callsPerSecond);
        if (delayNs < endNs - events.getMonotonicNs()) {
            events.schedule(delayNs, () -> {
                arrival.run();
                scheduleArrivals(callsPerSecond, endNs, arrival);
            });
        }
    }

    private void submitPurchase(long eventId) {
        submitCall(saleClients, application.purchase, new Request(eventId, drawSaleFanId()));
    }

    /** In a tour on rented machines, half of the fans have also bought within the last second. */
    private long drawSaleFanId() {
        if (recentFanIds.length == 0) {
            return random.nextInt(FAN_COUNT);
        }
        int fanId = saleFanCount > 0 && random.nextBoolean()
                ? recentFanIds[random.nextInt(Math.min(saleFanCount, recentFanIds.length))]
                : random.nextInt(FAN_COUNT);
        recentFanIds[saleFanCount++ % recentFanIds.length] = fanId;
        return fanId;
    }

    private void scheduleRefund(Request request) {
        scheduledRefundCount++;
        events.schedule(random.nextLong(100, 300) * EventQueue.MS, () -> {
            scheduledRefundCount--;
            submitCall(saleClients, application.refund, request);
        });
    }

    private void submitBackgroundCall() {
        submitCall(
                backgroundClients,
                background.drawFunction(random),
                new Request(background.drawEventId(random), random.nextInt(FAN_COUNT)));
    }

    private void submitCall(
            List<SimulatedClient> clients, TransactionFunction<Request, Count> function, Request request) {
        int addedOrderCount = function.equals(application.purchase) ? 1 : function.equals(application.refund) ? -1 : 0;
        clients.get(random.nextInt(clients.size()))
                .submitCall(
                        function,
                        request,
                        null,
                        ClientOptions.DEFAULT.timeout().toNanos(),
                        new Call(request, addedOrderCount));
    }

    private final class Call implements CallCallback<Result<Count>> {
        private final long startNs = events.getMonotonicNs();
        private final Request request;
        private final int addedOrderCount;

        Call(Request request, int addedOrderCount) {
            this.request = request;
            this.addedOrderCount = addedOrderCount;
            pendingCalls.add(this);
        }

        @Override
        public void handleResult(Result<Count> result) {
            finishCall(addedOrderCount, addedOrderCount);
            if (request.eventId() > SALE_EVENT_ID) {
                backgroundRecorder.recordResult(startNs, events.getMonotonicNs());
            } else if (addedOrderCount > 0) {
                purchaseRecorder.recordResult(startNs, events.getMonotonicNs());
                gaps.recordPaidOrder(
                        request.eventId(),
                        cluster.getInitialState()
                                .getDirectory()
                                .findShardId(CrowdApplication.FAN.hashPartition(request.fanId())),
                        startNs,
                        events.getMonotonicNs());
                scheduleRefund(request);
            }
        }

        @Override
        public void handleError(CallException error) {
            int possibleCount = error.getOutcome() == Outcome.NOT_APPLIED ? 0 : addedOrderCount;
            finishCall(Math.min(0, possibleCount), Math.max(0, possibleCount));
            (request.eventId() <= SALE_EVENT_ID ? purchaseRecorder : backgroundRecorder).recordError();
        }

        private void finishCall(int minAddedCount, int maxAddedCount) {
            pendingCalls.remove(this);
            minOrderCountsByEventId.addAndGet(request.eventId(), minAddedCount);
            maxOrderCountsByEventId.addAndGet(request.eventId(), maxAddedCount);
        }
    }
}
