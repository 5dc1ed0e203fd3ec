package com.example.recipes;

import io.hotshard.api.PartitionKind;
import io.hotshard.api.SystemFunctions;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.example.recipes.Barcodes.Barcode;
import com.example.recipes.CardPayments.PaymentKey;
import com.example.recipes.CardPayments.PaymentRequest;
import com.example.recipes.CardPayments.State;
import com.example.recipes.Events.Event;
import com.example.recipes.Fans.EmailEntry;
import com.example.recipes.Fans.EmailQuery;
import com.example.recipes.Fans.Fan;
import com.example.recipes.PresaleCodes.PresaleCode;
import com.example.recipes.PresaleCodes.Redemption;
import com.example.recipes.TourLimits.Purchase;
import com.example.recipes.WaitingRoom.Admission;
import com.example.recipes.WaitingRoom.Room;
import com.example.recipes.WaitingRoom.RoomKey;
import com.example.recipes.WaitingRoom.Visit;
import io.hotshard.api.Call;
import io.hotshard.api.Result;
import io.hotshard.testkit.application.FaultTest;
import io.hotshard.testkit.application.TestCluster;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class RecipesTest {
    private static final String TOUR = "summer";
    private static final int TOUR_LIMIT = 4;
    private static final UUID FIRST_FAN_ID = new UUID(0, 1);
    private static final UUID SECOND_FAN_ID = new UUID(0, 2);

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(new Recipes());

    @Test
    void givesAnEmailAddressToOneFan() {
        List<Fan> fans = IntStream.range(10, 30)
                .mapToObj(index -> new Fan(new UUID(0, index), "Ana@example.com"))
                .toList();
        assertEquals(1, countSuccesses(cluster.callConcurrently(Fans.SAVE_FAN, fans)));
        UUID ownerId = cluster.call(Fans.FIND_FAN, new EmailQuery(" ANA@example.com"))
                .getValue()
                .fanId();

        cluster.call(Fans.SAVE_FAN, new Fan(ownerId, "new@example.com")).getValue();

        assertEquals(
                Result.reject(Rejection.NOT_FOUND), cluster.call(Fans.FIND_FAN, new EmailQuery("ana@example.com")));
        assertEquals(List.of(new EmailEntry("new@example.com", ownerId)), cluster.readTable(Fans.EMAILS));
    }

    @Test
    void keepsTheEntryOfAnAddressThatAnotherFanTookAfterItsDeletion() {
        String email = "ana@example.com";
        Fan first = new Fan(new UUID(0, 1), email);
        Fan second = new Fan(new UUID(0, 2), email);
        cluster.call(Fans.SAVE_FAN, first).getValue();
        cluster.call(
                        SystemFunctions.DELETE_ROWS,
                        SystemFunctions.DeletionStep.createFirstStep(
                                Fans.EMAILS.getPartitionKind(), PartitionKind.computePartitionId(email), email))
                .getValue();
        cluster.call(Fans.SAVE_FAN, second).getValue();

        assertEquals(Result.reject(Rejection.EMAIL_TAKEN), cluster.call(Fans.SAVE_FAN, first));
        cluster.call(Fans.SAVE_FAN, new Fan(first.fanId(), "new@example.com")).getValue();

        assertEquals(
                new EmailEntry(email, second.fanId()),
                cluster.call(Fans.FIND_FAN, new EmailQuery(email)).getValue());
    }

    @Test
    void admitsABarcodeOnce() {
        createEvents(1, 10);
        Barcode barcode = Barcode.parseText("0-k7-Qx2");
        cluster.call(Barcodes.ISSUE_TICKET, barcode).getValue();

        assertEquals(1, countSuccesses(cluster.callConcurrently(Barcodes.SCAN_TICKET, List.of(barcode, barcode))));
        assertEquals(Result.reject(Rejection.NOT_FOUND), cluster.call(Barcodes.SCAN_TICKET, new Barcode(0, "forged")));
    }

    @Test
    void refundsALateWebhookOnlyIfTheSeatsAreGone() {
        createEvents(1, 3);
        for (String paymentId : List.of("timely", "late", "later")) {
            cluster.call(CardPayments.START_PAYMENT, new PaymentRequest(0, paymentId, 1))
                    .getValue();
        }
        assertEquals(State.PAID, confirmPayment("timely"));
        cluster.advanceTime(CardPayments.HOLD_DURATION);
        cluster.call(CardPayments.START_PAYMENT, new PaymentRequest(0, "other", 1))
                .getValue();

        assertEquals(State.PAID, confirmPayment("late"));
        assertEquals(State.PAID, confirmPayment("late"));
        assertEquals(State.REFUND_DUE, confirmPayment("later"));
        assertEquals(0, cluster.readTable(Events.EVENTS).getFirst().freeSeatCount());
    }

    @Test
    void sharesTheUsesOfACodeAmongTwentyDates() {
        createEvents(20, 10);
        cluster.call(PresaleCodes.SAVE_CODE, new PresaleCode("FANCLUB", TOUR, 50));
        List<Redemption> redemptions = IntStream.range(0, 100)
                .mapToObj(index -> new Redemption(index % 20, "FANCLUB", 1))
                .toList();

        assertEquals(50, countSuccesses(cluster.callConcurrently(PresaleCodes.REDEEM_CODE, redemptions)));
        assertEquals(
                150,
                cluster.readTable(Events.EVENTS).stream()
                        .mapToInt(Event::freeSeatCount)
                        .sum());
    }

    @Test
    void limitsAFanOverAllDates() {
        createEvents(20, 10);
        List<Purchase> purchases = IntStream.range(0, 20)
                .mapToObj(eventId -> new Purchase(eventId, FIRST_FAN_ID, 1))
                .toList();

        assertEquals(TOUR_LIMIT, countSuccesses(cluster.callConcurrently(TourLimits.BUY_WITHIN_LIMIT, purchases)));
        assertTrue(cluster.call(TourLimits.BUY_WITHIN_LIMIT, new Purchase(0, SECOND_FAN_ID, TOUR_LIMIT))
                .isOk());
    }

    @Test
    void admitsFansInTheOrderOfTheirArrival() {
        createEvents(1, 10);
        Visit first = new Visit(0, FIRST_FAN_ID);
        Visit second = new Visit(0, SECOND_FAN_ID);
        cluster.call(WaitingRoom.JOIN_ROOM, first);
        cluster.call(WaitingRoom.JOIN_ROOM, second);
        assertEquals(1, cluster.call(WaitingRoom.JOIN_ROOM, first).getValue().position());

        cluster.call(WaitingRoom.ADMIT_FANS, new Admission(0, 1));

        assertEquals(
                new Room(0, 2, 1),
                cluster.call(WaitingRoom.GET_ROOM, new RoomKey(0)).getValue());
        assertEquals(Result.reject(Rejection.NOT_ADMITTED), cluster.call(WaitingRoom.BUY_AFTER_WAITING, second));
        assertEquals(1, countSuccesses(cluster.callConcurrently(WaitingRoom.BUY_AFTER_WAITING, List.of(first, first))));
    }

    @Test
    void keepsTheIndexEqualToTheFansUnderFaults() {
        FaultTest.forApplication(new Recipes())
                .generateCalls(random -> new Call<>(
                        Fans.SAVE_FAN, new Fan(new UUID(0, random.nextInt(8)), random.nextInt(12) + "@example.com")))
                .checkInvariants((database, _) -> assertEquals(
                        database.readTable(Fans.FANS).stream().collect(Collectors.toMap(Fan::email, Fan::fanId)),
                        database.readTable(Fans.EMAILS).stream()
                                .collect(Collectors.toMap(EmailEntry::email, EmailEntry::fanId))))
                .runSeeds(0, 2);
    }

    private void createEvents(int eventCount, int seatCount) {
        for (int eventId = 0; eventId < eventCount; eventId++) {
            cluster.call(Events.CREATE_EVENT, new Event(eventId, TOUR, TOUR_LIMIT, seatCount))
                    .getValue();
        }
    }

    private State confirmPayment(String paymentId) {
        return cluster.call(CardPayments.CONFIRM_PAYMENT, new PaymentKey(0, paymentId))
                .getValue()
                .state();
    }

    private static long countSuccesses(List<? extends Result<?>> results) {
        return results.stream().filter(Result::isOk).count();
    }
}
