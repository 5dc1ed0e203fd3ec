package io.hotshard.bench.scenario;

import io.hotshard.bench.generator.RunClock;
import io.hotshard.bench.measurement.Window;
import io.hotshard.bench.run.RunListener;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Times the faults of one run, and stops the run if a host has failed or the generators stay behind. */
final class RunSupervisor implements RunListener {
    /** A shorter lag can be the effect of a fault. */
    private static final int MAX_LAGGING_SECONDS = 10;

    private final ScenarioContext context;
    private final BarrierServer barriers;
    private final Scenario.Run run;
    private final Layout layout;
    private final Set<Integer> releasedFaultIndexes = ConcurrentHashMap.newKeySet();
    private final List<Window> timeline = new ArrayList<>();
    private int laggingSeconds;

    RunSupervisor(ScenarioContext context, BarrierServer barriers, Scenario.Run run, Layout layout) {
        this.context = context;
        this.barriers = barriers;
        this.run = run;
        this.layout = layout;
    }

    @Override
    public void handleStart(RunClock clock) {
        for (int index = 0; index < run.faults().size(); index++) {
            int faultIndex = index;
            ScheduledFault fault = run.faults().get(index);
            Instant time = Instant.ofEpochMilli(clock.startWallMs()).plusSeconds(fault.atSeconds());
            context.logEvent("Scheduled " + describeFault(index) + " at " + time);
            if (fault.target() != FaultTarget.HOT_LEADER) {
                long delayUs = fault.atSeconds() * 1_000_000L - clock.getNowUs();
                // An audit can occupy the common pool.
                CompletableFuture.delayedExecutor(delayUs, TimeUnit.MICROSECONDS, Thread::startVirtualThread)
                        .execute(() -> releaseFault(faultIndex));
            }
        }
    }

    @Override
    public void handleQueueReached(int leaderNodeId) {
        // If leadership has moved since the start, the fault would hit a follower, so it misses the run.
        if (layout.findFaultIndex(leaderNodeId) == 0) {
            releaseFault(0);
        }
    }

    @Override
    public void handleWindow(Window window) throws IOException {
        timeline.add(window);
        barriers.throwFirstFailure();
        double maxLagMs = context.scenario().limits().maxSendLagMs();
        laggingSeconds = window.sendLagP99Ms() > maxLagMs ? laggingSeconds + 1 : 0;
        if (laggingSeconds == MAX_LAGGING_SECONDS) {
            throw new IOException("the generators' p99 send lag has exceeded limits.maxSendLagMs=" + maxLagMs + " for "
                    + laggingSeconds + " s, and is " + window.sendLagP99Ms() + " ms");
        }
    }

    /** Returns the seconds that have ended. */
    List<Window> getTimeline() {
        return timeline;
    }

    /** Releases and returns the faults that missed the run, such as that of a hot leader whose queue stayed short. */
    List<String> releaseRemainingFaults() {
        List<Integer> indexes = IntStream.range(0, run.faults().size())
                .boxed()
                .filter(index -> !releasedFaultIndexes.contains(index))
                .toList();
        indexes.forEach(this::releaseFault);
        return indexes.stream().map(this::describeFault).toList();
    }

    private void releaseFault(int faultIndex) {
        if (releasedFaultIndexes.add(faultIndex)) {
            barriers.publishFact(Barrier.createFault(run, faultIndex), true);
            context.logEvent("Started " + describeFault(faultIndex));
            if (run.faults().get(faultIndex).action() == ScheduledFault.Action.DESTROY) {
                layout.faultHostIndexes().get(faultIndex).forEach(barriers::markLost);
            }
        }
    }

    private String describeFault(int faultIndex) {
        ScheduledFault fault = run.faults().get(faultIndex);
        return fault.action() + " of " + fault.target() + " host="
                + layout.faultHostIndexes().get(faultIndex).stream()
                        .map(context::getHostName)
                        .collect(Collectors.joining(","));
    }
}
