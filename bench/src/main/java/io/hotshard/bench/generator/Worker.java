package io.hotshard.bench.generator;

import io.hotshard.bench.history.History;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.measurement.Measurements;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.Traffic;
import io.hotshard.bench.workload.Workload;
import io.hotshard.transport.relay.NodeGrid;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** One generator thread. It runs on the event loop of its clients, so a call crosses no thread on its way. */
final class Worker {
    /** The time between a call's scheduled and actual send is up to this, and counts toward its latency. */
    private static final long TICK_US = 150;
    /**
     * A large cluster's calls come singly from hundreds of sockets, and a wake-up costs a rented machine more than a call. So the thread
     * sleeps for the rest of this interval before each tick, without reading replies. Both waits count toward a call's latency.
     */
    private static final long LARGE_CLUSTER_TICK_US = 1_000;

    /** A light load sleeps until its next call, but at most this long, since an answer can schedule an earlier one. */
    private static final long MAX_TICK_US = 5_000;
    /** Bounds the time for which sending keeps the event loop from reading replies. */
    private static final int MAX_CALLS_PER_TICK = 512;
    /** A generator that is this far behind at the end of the run abandons the rest of its schedule. */
    private static final long MAX_SCHEDULE_OVERRUN_US = 1_000_000;

    private static final long DRAIN_TIMEOUT_US = 120_000_000;

    private static final double RESERVE_FACTOR = 1.01;
    /** With a {@link RejectionFilter}, a seat causes one order and about this many recorded rejections. */
    private static final int RECORDS_PER_SOLD_OUT_SEAT = 4;

    final Measurements measurements;
    final History history = new History();
    final CompletableFuture<Void> completion = new CompletableFuture<>();

    private final EventLoop eventLoop;
    private final long durationUs;
    private final List<Function<RunContext, TrafficSender>> senderFactories = new ArrayList<>();
    private final List<WatcherGroup> watcherGroups = new ArrayList<>();
    private final long minTickIntervalUs;
    private long lastTickUs = Long.MIN_VALUE;
    private long expectedRecordCount;
    private List<TrafficSender> senders = List.of();

    /** Prepares all that is slow to build, so that {@link #startSending} is quick. */
    Worker(
            Dataset dataset,
            ClientGroup.Loop loop,
            double rateShare,
            Distributions distributions,
            SplittableRandom random) {
        Workload workload = dataset.getWorkload();
        eventLoop = loop.eventLoop();
        minTickIntervalUs = NodeGrid.isFullMesh(loop.directory().getNodeCount()) ? 0 : LARGE_CLUSTER_TICK_US;
        durationUs = workload.getDurationSeconds() * 1_000_000L;
        measurements = new Measurements(workload.getDurationSeconds());
        for (boolean isHot : new boolean[] {true, false}) {
            Traffic traffic = workload.getTraffic(isHot);
            if (traffic.rate() > 0) {
                ArrivalSchedule schedule =
                        new ArrivalSchedule(workload.phases(), isHot, traffic.rate() * rateShare, random.split());
                CallSampler sampler = new CallSampler(dataset, isHot, rateShare, distributions, random.split());
                expectedRecordCount += estimateRecordCount(workload, isHot, rateShare);
                senderFactories.add(
                        context -> new TrafficSender(context, isHot, loop, schedule, sampler, measurements, history));
            }
        }
        for (Workload.Watchers watchers : workload.watchers()) {
            watcherGroups.add(
                    new WatcherGroup(dataset, loop, watchers, rateShare, random.split(), measurements, history));
        }
    }

    void reserveHistory() {
        history.reserveCalls(expectedRecordCount);
    }

    void startSending(RunContext context) {
        senders =
                senderFactories.stream().map(factory -> factory.apply(context)).toList();
        watcherGroups.forEach(group -> group.startSampling(context));
        scheduleTick(context, 0);
    }

    /** Returns once the event loop has finished all that it began before this call. */
    long countOutstandingHotCalls() {
        return CompletableFuture.supplyAsync(
                        () -> senders.stream()
                                .filter(TrafficSender::isHot)
                                .mapToLong(TrafficSender::getOutstandingCount)
                                .sum(),
                        eventLoop)
                .join();
    }

    CompletableFuture<List<PendingCall>> shareStalledWrites() {
        return CompletableFuture.supplyAsync(
                () -> senders.stream()
                        .flatMap(sender -> sender.shareStalledWrites().stream())
                        .toList(),
                eventLoop);
    }

    private static long estimateRecordCount(Workload workload, boolean isHot, double rateShare) {
        Traffic traffic = workload.getTraffic(isHot);
        double followUpShare = traffic.calls().stream()
                .filter(call -> !call.followUps().isEmpty())
                .mapToDouble(traffic::getShare)
                .sum();
        double callCount = workload.countScheduledCalls(isHot) * rateShare * (1 + followUpShare) * RESERVE_FACTOR;
        long seatCount = (long) traffic.events().seatCount() * traffic.events().count();
        boolean omitsRejections = !traffic.canFreeSeats() && seatCount > 0;
        return (long)
                (omitsRejections ? Math.min(callCount, (double) seatCount * RECORDS_PER_SOLD_OUT_SEAT) : callCount);
    }

    /** Unlike a submitted task, a scheduled one with no delay lets the event loop do its I/O first. */
    private void scheduleTick(RunContext context, long delayUs) {
        var _ = eventLoop.schedule(() -> runTick(context), delayUs, TimeUnit.MICROSECONDS);
    }

    /** Returns the time in microseconds, once minTickIntervalUs has passed since the last tick. */
    private long waitForTick(RunClock clock) {
        long nowUs = clock.getNowUs();
        if (nowUs >= lastTickUs + minTickIntervalUs) {
            return nowUs;
        }
        LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(lastTickUs + minTickIntervalUs - nowUs));
        return clock.getNowUs();
    }

    private void runTick(RunContext context) {
        try {
            long nowUs = waitForTick(context.clock());
            boolean isScheduleOpen = nowUs < durationUs + MAX_SCHEDULE_OVERRUN_US;
            boolean isBehind = false;
            long incompleteCount = 0;
            long nextSendUs = Long.MAX_VALUE;
            for (TrafficSender sender : senders) {
                isBehind |= sender.sendDueCalls(nowUs, MAX_CALLS_PER_TICK, isScheduleOpen);
                incompleteCount += sender.getIncompleteCount();
                nextSendUs = Math.min(nextSendUs, sender.getNextSendUs());
            }
            if (nowUs >= durationUs && !isBehind && incompleteCount == 0) {
                completion.complete(null);
            } else if (nowUs >= durationUs + DRAIN_TIMEOUT_US) {
                context.violations()
                        .addViolation(
                                Violations.Kind.UNEXPECTED_ERROR,
                                incompleteCount + " calls had no result " + DRAIN_TIMEOUT_US / 1_000_000
                                        + " s after the run, so the audit cannot account for them");
                completion.complete(null);
            } else {
                long endUs = context.clock().getNowUs();
                long nextTickUs = Math.clamp(nextSendUs, endUs + TICK_US, endUs + MAX_TICK_US);
                lastTickUs = isBehind ? Long.MIN_VALUE : nowUs;
                scheduleTick(context, isBehind || nextTickUs < nowUs + minTickIntervalUs ? 0 : nextTickUs - endUs);
            }
        } catch (RuntimeException | OutOfMemoryError error) {
            completion.completeExceptionally(error);
        }
    }
}
