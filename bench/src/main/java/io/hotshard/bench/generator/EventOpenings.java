package io.hotshard.bench.generator;

import io.hotshard.api.HotshardException;
import io.hotshard.api.Result;
import io.hotshard.bench.history.CallPipeline;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.EventSize;
import io.hotshard.ticketing.Functions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** The time from which each event gets calls. It creates the events that are added during a run. Thread-safe. */
final class EventOpenings {
    private static final long CREATION_LEAD_US = 1_000_000;

    private final Dataset dataset;
    private final AtomicLongArray openingTimesUs;

    EventOpenings(Dataset dataset) {
        this.dataset = dataset;
        openingTimesUs = new AtomicLongArray(dataset.getEventCount());
        for (int index = 0; index < dataset.getEventCount(); index++) {
            openingTimesUs.set(index, dataset.isAdded(index) ? Long.MAX_VALUE : getScheduledOpeningUs(index));
        }
    }

    boolean isOpen(int eventIndex, long timeUs) {
        return timeUs >= openingTimesUs.get(eventIndex);
    }

    /**
     * Creates each added event shortly before it opens. Every generator does so, and all but one get EVENT_EXISTS. A late
     * answer delays the opening, and so counts toward the event's longest gap.
     */
    CompletableFuture<Void> createAddedEvents(ClusterFile cluster, RunContext context) {
        return CompletableFuture.allOf(IntStream.range(0, dataset.getEventCount())
                .filter(dataset::isAdded)
                .mapToObj(index -> CompletableFuture.runAsync(
                        () -> createEvent(cluster, context, index), Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void createEvent(ClusterFile cluster, RunContext context, int eventIndex) {
        CreateEventRequest request = new CreateEventRequest(
                dataset.getEventId(eventIndex), dataset.createSections(eventIndex), null, null, (long)
                        dataset.getEventSettings(eventIndex).holdTimeoutMs());
        try (HotshardClient client = HotshardClient.connect(cluster)) {
            context.clock().sleepUntil(getScheduledOpeningUs(eventIndex) - CREATION_LEAD_US);
            CallPipeline pipeline = new CallPipeline(client);
            pipeline.<Result<EventSize>>submitCall(
                    callback -> client.submitCall(Functions.CREATE_EVENT, request, null, callback),
                    _ -> openingTimesUs.set(eventIndex, getScheduledOpeningUs(eventIndex)));
            pipeline.waitUntilDrained();
        } catch (HotshardException | InterruptedException exception) {
            context.violations()
                    .addViolation(
                            Violations.Kind.UNEXPECTED_ERROR,
                            "creating eventId=" + request.eventId() + " failed: " + exception);
        }
    }

    private long getScheduledOpeningUs(int eventIndex) {
        return dataset.getOpeningSecond(eventIndex) * 1_000_000L;
    }
}
