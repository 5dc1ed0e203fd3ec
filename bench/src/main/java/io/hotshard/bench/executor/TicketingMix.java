package io.hotshard.bench.executor;

import io.hotshard.api.Catalog;
import io.hotshard.api.Result;
import io.hotshard.ticketing.AddSectionRequest;
import io.hotshard.ticketing.Availability;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.Purchase;
import io.hotshard.ticketing.SeatMapRequest;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.SectionSpec;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.TicketingApplication;
import io.hotshard.ticketing.WalletRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** The hot event's calls of a built-in workload, without its background. */
final class TicketingMix implements CallMix {
    private static final int STADIUM_SEAT_COUNT = 60_000;
    private static final int SEATS_PER_ROW = 50;
    private static final int MAX_SECTION_SEAT_COUNT = 100_000;
    private static final int PREMIUM_SECTION_COUNT = 3;
    private static final int PREMIUM_SECTION_SEAT_COUNT = 5_000;
    private static final int TOUR_EVENT_COUNT = 13;
    private static final int ATTEMPTS_PER_SEAT_MAP = 12;
    private static final long PRICE_CENTS = 5_000;
    private static final long INITIAL_BALANCE_CENTS = 10_000_000;

    private final Kind kind;
    private final long[] spentCentsByFan;
    private final SplittableRandom random = new SplittableRandom(1);
    private final DiscreteSampler seatRanks =
            RejectionInversionZipfSampler.of(random::nextLong, STADIUM_SEAT_COUNT, 0.99);
    private final long[] eventIds;
    private long revenueCents;
    private long soldSeatCount;

    TicketingMix(Kind kind, int fanCount) {
        this.kind = kind;
        this.eventIds = new long[kind == Kind.TOUR ? TOUR_EVENT_COUNT : 1];
        this.spentCentsByFan = new long[fanCount];
    }

    @Override
    public Catalog getCatalog() {
        return new Catalog(new TicketingApplication());
    }

    @Override
    public Kind getKind() {
        return kind;
    }

    @Override
    public void loadRows(InProcessClients clients, int attemptCount) {
        for (int index = 0; index < eventIds.length; index++) {
            eventIds[index] = clients.findHotPartitionId(Tables.EVENT, index == 0 ? FIRST_ID : eventIds[index - 1] + 1);
            createEvent(clients, eventIds[index], kind.isEveryAttemptPaid() ? attemptCount : STADIUM_SEAT_COUNT);
        }
        clients.runCalls(
                spentCentsByFan.length,
                fanIndex -> clients.sendCall(
                        Functions.DEPOSIT_FUNDS,
                        new DepositRequest(FIRST_ID + fanIndex, INITIAL_BALANCE_CENTS),
                        Result::getValue));
    }

    private static void createEvent(InProcessClients clients, long eventId, int seatCount) {
        for (int sectionIndex = 0; seatCount > 0; sectionIndex++) {
            int maxSeatCount =
                    sectionIndex < PREMIUM_SECTION_COUNT ? PREMIUM_SECTION_SEAT_COUNT : MAX_SECTION_SEAT_COUNT;
            int rowCount = Math.ceilDiv(Math.min(maxSeatCount, seatCount), SEATS_PER_ROW);
            SectionSpec section = new SectionSpec("section-" + sectionIndex, rowCount, SEATS_PER_ROW, PRICE_CENTS);
            if (sectionIndex == 0) {
                clients.sendCall(
                        Functions.CREATE_EVENT, new CreateEventRequest(eventId, List.of(section)), Result::getValue);
            } else {
                clients.sendCall(Functions.ADD_SECTION, new AddSectionRequest(eventId, section), Result::getValue);
            }
            clients.runUntilIdle();
            seatCount -= section.getSeatCount();
        }
    }

    @Override
    public void sendAttempt(InProcessClients clients) {
        int fanIndex = random.nextInt(spentCentsByFan.length);
        long eventId = eventIds[kind == Kind.TOUR ? random.nextInt(eventIds.length) : 0];
        if (kind == Kind.TOUR && random.nextInt(ATTEMPTS_PER_SEAT_MAP) == 0) {
            String section = "section-" + random.nextInt(PREMIUM_SECTION_COUNT);
            clients.sendCall(Functions.GET_SEAT_MAP, new SeatMapRequest(eventId, section, null), Result::getValue);
        }
        clients.sendCall(Functions.PURCHASE_SEATS, drawRequest(eventId, FIRST_ID + fanIndex), result -> {
            if (result.isOk()) {
                Purchase purchase = result.getValue();
                recordPayment(fanIndex, purchase.totalCents(), purchase.seats().length);
                if (kind.hasRefunds()) {
                    clients.runAfter(random.nextInt(100, 301), () -> sendRefund(clients, eventId, fanIndex, purchase));
                }
            }
        });
    }

    @Override
    public void auditRows(InProcessClients clients) {
        List<Availability> totals = new ArrayList<>();
        for (long eventId : eventIds) {
            clients.sendCall(
                    Functions.GET_AVAILABILITY, new EventRequest(eventId), result -> totals.add(result.getValue()));
        }
        clients.runUntilIdle();
        CallMix.requireEqual(
                "soldCount",
                soldSeatCount,
                totals.stream().mapToLong(Availability::soldCount).sum());
        CallMix.requireEqual(
                "revenueCents",
                revenueCents,
                totals.stream().mapToLong(Availability::revenueCents).sum());
        clients.runCalls(spentCentsByFan.length, fanIndex -> auditWallet(clients, fanIndex));
    }

    private void auditWallet(InProcessClients clients, int fanIndex) {
        long expectedCents = INITIAL_BALANCE_CENTS - spentCentsByFan[fanIndex];
        clients.sendCall(
                Functions.GET_WALLET,
                new WalletRequest(FIRST_ID + fanIndex),
                result -> CallMix.requireEqual(
                        "balanceCents", expectedCents, result.getValue().balanceCents()));
    }

    private SeatRequest drawRequest(long eventId, long fanId) {
        if (kind == Kind.SELLOUT || (kind.hasRefunds() && random.nextInt(80) < 25)) {
            return SeatRequest.ofSeats(eventId, fanId, seatRanks.sample() - 1);
        }
        return SeatRequest.ofQuantity(eventId, fanId, kind.hasRefunds() ? random.nextInt(1, 3) : 1);
    }

    private void sendRefund(InProcessClients clients, long eventId, int fanIndex, Purchase purchase) {
        clients.sendCall(
                Functions.REFUND_ORDER,
                new OrderRequest(eventId, purchase.orderId()),
                result -> recordPayment(fanIndex, -result.getValue().refundedCents(), -purchase.seats().length));
    }

    private void recordPayment(int fanIndex, long amountCents, int seatCount) {
        spentCentsByFan[fanIndex] += amountCents;
        revenueCents += amountCents;
        soldSeatCount += seatCount;
    }
}
