package io.hotshard.bench.workload;

import io.hotshard.ticketing.SectionSpec;
import io.hotshard.ticketing.TicketingLimits;
import java.util.ArrayList;
import java.util.List;

/** The events and fans of a run, by dense index, with the hot events first. Computed from the plan alone. */
public final class Dataset {
    /** Returned for an ID that belongs to another run. */
    public static final int FOREIGN = -1;
    /** The section that getSeatMap reads. */
    public static final String FIRST_SECTION_NAME = getSectionName(0);

    /** An event starts with these small sections, each of which costs a quarter of priceCents more than the next. */
    private static final int PREMIUM_SECTION_COUNT = 3;

    private static final int PREMIUM_SECTION_SEATS = 5_000;
    private static final int STANDARD_SECTION_SEATS = 1_000_000;
    private static final double SPARE_SEAT_FACTOR = 1.1;
    private static final int SPARE_SEAT_COUNT = 1_000;

    private final RunPlan plan;
    private final Workload workload;
    private final int hotEventCount;
    private final int[] seatCounts;
    private final double[] scheduledRates;
    private final long solventFanCount;

    public Dataset(RunPlan plan) {
        this.plan = plan;
        workload = plan.workload();
        hotEventCount = workload.hot().events().count();
        seatCounts = new int[hotEventCount + workload.background().events().count()];
        scheduledRates = new double[seatCounts.length];
        computeEventSizes(true, 0);
        computeEventSizes(false, hotEventCount);
        solventFanCount = Math.round(getFanCount() * (1 - workload.fans().insolventFraction()));
    }

    public Workload getWorkload() {
        return workload;
    }

    public int getFanCount() {
        return workload.fans().count();
    }

    public long getFanId(int fanIndex) {
        return plan.firstId() + fanIndex;
    }

    public int findFanIndex(long fanId) {
        return findIndex(fanId, plan.firstId(), getFanCount());
    }

    public long getInitialBalanceCents(int fanIndex) {
        return fanIndex < solventFanCount ? workload.fans().balanceCents() : 1;
    }

    public int getEventCount() {
        return seatCounts.length;
    }

    public int getHotEventCount() {
        return hotEventCount;
    }

    public long getEventId(int eventIndex) {
        return eventIndex < hotEventCount
                ? plan.hotEventId() + eventIndex
                : plan.firstId() + eventIndex - hotEventCount;
    }

    public int findEventIndex(long eventId) {
        int backgroundIndex = findIndex(eventId, plan.firstId(), seatCounts.length - hotEventCount);
        return backgroundIndex != FOREIGN
                ? hotEventCount + backgroundIndex
                : findIndex(eventId, plan.hotEventId(), hotEventCount);
    }

    public Traffic.Events getEventSettings(int eventIndex) {
        return workload.getTraffic(eventIndex < hotEventCount).events();
    }

    /** Returns the second of the run from which the event gets calls. */
    public int getOpeningSecond(int eventIndex) {
        return (int)
                (getEventSettings(eventIndex).getStartFraction(getRank(eventIndex)) * workload.getDurationSeconds());
    }

    /** Returns whether the event is created during the run. */
    public boolean isAdded(int eventIndex) {
        return getEventSettings(eventIndex).findAddedEvent(getRank(eventIndex)).isPresent();
    }

    /** Returns the event's scheduled calls per second once it is open, at a rate factor of 1. */
    public double getScheduledRate(int eventIndex) {
        return scheduledRates[eventIndex];
    }

    public int getSeatCount(int eventIndex) {
        return seatCounts[eventIndex];
    }

    public int getSeatsPerRow(int eventIndex) {
        return getEventSettings(eventIndex).seatsPerRow();
    }

    public int getFirstSectionSeatCount(int eventIndex) {
        return Math.min(seatCounts[eventIndex], roundUpToRows(PREMIUM_SECTION_SEATS, eventIndex));
    }

    /** Returns the price of a seat. No seat costs more than seat 0. */
    public long getPriceCents(int eventIndex, int seat) {
        int premiumLevel = Math.max(0, PREMIUM_SECTION_COUNT - seat / roundUpToRows(PREMIUM_SECTION_SEATS, eventIndex));
        return getEventSettings(eventIndex).priceCents() * (4 + premiumLevel) / 4;
    }

    public long computePriceCents(int eventIndex, int firstSeat, int quantity) {
        long totalCents = 0;
        for (int seat = firstSeat; seat < firstSeat + quantity; seat++) {
            totalCents += getPriceCents(eventIndex, seat);
        }
        return totalCents;
    }

    public List<SectionSpec> createSections(int eventIndex) {
        List<SectionSpec> sections = new ArrayList<>();
        int seatsPerRow = getSeatsPerRow(eventIndex);
        for (int seat = 0;
                seat < seatCounts[eventIndex];
                seat += sections.getLast().getSeatCount()) {
            int maxSeatCount = sections.size() < PREMIUM_SECTION_COUNT ? PREMIUM_SECTION_SEATS : STANDARD_SECTION_SEATS;
            int rowCount = Math.ceilDiv(Math.min(maxSeatCount, seatCounts[eventIndex] - seat), seatsPerRow);
            sections.add(new SectionSpec(
                    getSectionName(sections.size()), rowCount, seatsPerRow, getPriceCents(eventIndex, seat)));
        }
        return sections;
    }

    private int getRank(int eventIndex) {
        return eventIndex < hotEventCount ? eventIndex : eventIndex - hotEventCount;
    }

    private void computeEventSizes(boolean isHot, int firstEventIndex) {
        Traffic traffic = workload.getTraffic(isHot);
        double seatsPerCall = traffic.calls().stream()
                .filter(call -> call.function().takesSeats())
                .mapToDouble(call -> traffic.getShare(call) * (call.minQuantity() + call.maxQuantity()) / 2)
                .sum();
        double requestedSeatCount = workload.countScheduledCalls(isHot) * seatsPerCall;
        Traffic.Events events = traffic.events();
        double[] shares = Zipf.computeProbabilities(events.count(), events.skew());
        for (int rank = 0; rank < shares.length; rank++) {
            double seatCount = events.seatCount() > 0
                    ? events.seatCount()
                    : requestedSeatCount * shares[rank] * SPARE_SEAT_FACTOR + SPARE_SEAT_COUNT;
            int maxRowCount = TicketingLimits.MAX_SEATS_PER_EVENT / events.seatsPerRow();
            int rowCount = Math.min(maxRowCount, Math.ceilDiv((int) seatCount, events.seatsPerRow()));
            seatCounts[firstEventIndex + rank] = rowCount * events.seatsPerRow();
            scheduledRates[firstEventIndex + rank] = traffic.rate() * shares[rank];
        }
    }

    private int roundUpToRows(int seatCount, int eventIndex) {
        return Math.ceilDiv(seatCount, getSeatsPerRow(eventIndex)) * getSeatsPerRow(eventIndex);
    }

    private static String getSectionName(int sectionIndex) {
        return "section-" + sectionIndex;
    }

    private static int findIndex(long id, long firstId, int count) {
        return Long.compareUnsigned(id - firstId, count) < 0 ? (int) (id - firstId) : FOREIGN;
    }
}
