package io.hotshard.bench.generator;

import io.hotshard.api.Result;
import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.History;
import io.hotshard.bench.measurement.Measurements;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.Operation;
import io.hotshard.bench.workload.Workload;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.Watch;
import io.hotshard.client.core.WatchListener;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.SeatMapRequest;
import io.hotshard.ticketing.SectionSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread's share of the watchers. It samples the age of their last results, which also grows while polls fail. Runs on its
 * clients' event loop.
 */
final class WatcherGroup {
    /** Prime, so that the samples fall on every phase of a watch's interval. */
    private static final long SAMPLE_INTERVAL_MS = 37;

    private static final int SAMPLE_SIZE = 16;

    private static final WatchListener<Result<?>> IGNORING_LISTENER = _ -> {};

    private record Watcher(Watch watch, long creationNs) {}

    private final Dataset dataset;
    private final ClientGroup.Loop loop;
    private final Workload.Watchers settings;
    private final RandomGenerator random;
    private final Measurements measurements;
    private final History history;
    private final double watcherCount;
    private final BitSet unwatchedEventIndexes = new BitSet();
    private final List<Watcher> watchers = new ArrayList<>();
    private int nextClientIndex;
    private @Nullable RunContext context;

    /** Starts the watchers of the events that exist before the run. */
    WatcherGroup(
            Dataset dataset,
            ClientGroup.Loop loop,
            Workload.Watchers settings,
            double share,
            RandomGenerator random,
            Measurements measurements,
            History history) {
        this.dataset = dataset;
        this.loop = loop;
        this.settings = settings;
        this.random = random;
        this.measurements = measurements;
        this.history = history;
        watcherCount = settings.count() * share;
        for (int index = 0; index < dataset.getHotEventCount(); index++) {
            if (dataset.isAdded(index)) {
                unwatchedEventIndexes.set(index);
            } else {
                watchEvent(index);
            }
        }
    }

    /** Samples until the end of the run, and then closes the watches. */
    void startSampling(RunContext runContext) {
        var _ = loop.eventLoop().schedule(() -> sampleAges(runContext), SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    private void sampleAges(RunContext runContext) {
        context = runContext;
        long nowUs = runContext.clock().getNowUs();
        if (nowUs >= dataset.getWorkload().getDurationSeconds() * 1_000_000L) {
            watchers.forEach(watcher -> watcher.watch().close());
            return;
        }
        for (int index : unwatchedEventIndexes.stream()
                .filter(index -> runContext.openings().isOpen(index, nowUs))
                .toArray()) {
            unwatchedEventIndexes.clear(index);
            watchEvent(index);
        }
        for (int count = 0; count < SAMPLE_SIZE && nowUs >= 0 && !watchers.isEmpty(); count++) {
            Watcher watcher = watchers.get(random.nextInt(watchers.size()));
            long ageNs = System.nanoTime()
                    - Math.max(watcher.creationNs(), watcher.watch().getLastPollStartNs());
            measurements.getWatchAges().recordLatency(settings.function().ordinal(), ageNs / 1_000);
        }
        startSampling(runContext);
    }

    private void watchEvent(int eventIndex) {
        double expectedCount = watcherCount
                * dataset.getScheduledRate(eventIndex)
                / dataset.getWorkload().hot().rate();
        List<SectionSpec> sections = dataset.createSections(eventIndex);
        // The audit of an event's reads takes about 100 bytes for each of its orders, so only the least popular one has
        // it.
        boolean isAuditedEvent = eventIndex == dataset.getHotEventCount() - 1;
        for (int index = 0, count = (int) (expectedCount + random.nextDouble()); index < count; index++) {
            if (index == 0 && isAuditedEvent) {
                AuditedListener listener = new AuditedListener(eventIndex);
                listener.watch = startWatch(eventIndex, Dataset.FIRST_SECTION_NAME, listener);
            } else {
                SectionSpec section = sections.get(random.nextInt(Math.min(settings.sectionCount(), sections.size())));
                startWatch(eventIndex, section.name(), IGNORING_LISTENER);
            }
        }
    }

    private Watch startWatch(int eventIndex, String sectionName, WatchListener<Result<?>> listener) {
        HotshardClient client =
                loop.watchClients().get(nextClientIndex++ % loop.watchClients().size());
        long eventId = dataset.getEventId(eventIndex);
        Duration interval = Duration.ofMillis(settings.intervalMs());
        Watch watch = settings.function() == Operation.GET_AVAILABILITY
                ? client.watchFunction(
                        Functions.GET_AVAILABILITY, new EventRequest(eventId), interval, listener::handleResult)
                : client.watchFunction(
                        Functions.GET_SEAT_MAP,
                        new SeatMapRequest(eventId, sectionName, null),
                        interval,
                        listener::handleResult);
        watchers.add(new Watcher(watch, System.nanoTime()));
        return watch;
    }

    /** Records each result as a read from the start of its poll, so that the audit checks the reported age. */
    private final class AuditedListener implements WatchListener<Result<?>> {
        private final int eventIndex;
        volatile @Nullable Watch watch;

        AuditedListener(int eventIndex) {
            this.eventIndex = eventIndex;
        }

        @Override
        public void handleResult(Result<?> result) {
            if (context == null || watch == null) {
                return;
            }
            RunClock clock = context.clock();
            long pollStartUs = (watch.getLastPollStartNs() - clock.startNanoTime()) / 1_000;
            long nowUs = clock.getNowUs();
            if (pollStartUs >= 0 && nowUs < dataset.getWorkload().getDurationSeconds() * 1_000_000L) {
                CallRecord read = new CallRecord(settings.function());
                read.eventIndex = eventIndex;
                read.sendUs = Math.max(0, pollStartUs - clock.getUncertaintyUs(pollStartUs));
                read.replyUs = nowUs + clock.getUncertaintyUs(nowUs);
                context.calls().recordResult(read, result);
                history.appendCall(read);
            }
        }
    }
}
