package com.example.seats;

import static com.example.seats.NumberedSeats.BUY_SEATS;
import static com.example.seats.NumberedSeats.CANCEL_ORDER;
import static com.example.seats.NumberedSeats.SAVE_FAN;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.example.seats.NumberedSeats.Fan;
import com.example.seats.NumberedSeats.Order;
import com.example.seats.NumberedSeats.OrderKey;
import com.example.seats.NumberedSeats.Purchase;
import com.example.seats.NumberedSeats.Rejection;
import io.hotshard.api.Result;
import io.hotshard.testkit.application.TestCluster;
import io.hotshard.ticketing.Availability;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.SectionSpec;
import io.hotshard.ticketing.Tables;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class NumberedSeatsTest {
    private static final String EMAIL = "ana@example.com";

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(new NumberedSeats());

    @Test
    void sellsTheSeatsOfACancelledOrderAgain() {
        cluster.call(Functions.CREATE_EVENT, new CreateEventRequest(1, List.of(new SectionSpec("floor", 1, 3, 500))))
                .getValue();
        assertEquals(Result.reject(Rejection.FAN_NOT_FOUND), buySeats(2));
        cluster.call(SAVE_FAN, new Fan(EMAIL, 7, "Ana")).getValue();
        Order order = buySeats(2).getValue();
        assertEquals(Result.reject(Rejection.SEATS_UNAVAILABLE), buySeats(3));

        cluster.call(CANCEL_ORDER, new OrderKey(1, order.orderId())).getValue();

        assertArrayEquals(new int[] {0, 1, 2}, buySeats(3).getValue().seats());
        assertEquals(
                new Availability(0, 0, 3, 1500),
                cluster.call(Functions.GET_AVAILABILITY, new EventRequest(1)).getValue());
    }

    @Test
    void releasesSeatsUnderTheFanIdThatBoughtThem() {
        List<SectionSpec> sections = List.of(new SectionSpec("floor", 1, 20, 500));
        cluster.call(Functions.CREATE_EVENT, new CreateEventRequest(1, sections, null, 4, null))
                .getValue();
        cluster.call(SAVE_FAN, new Fan(EMAIL, 7, "Ana")).getValue();
        Order order = buySeats(4).getValue();
        cluster.call(SAVE_FAN, new Fan(EMAIL, 8, "Ana")).getValue();

        cluster.call(CANCEL_ORDER, new OrderKey(1, order.orderId())).getValue();

        assertEquals(List.of(), cluster.readTable(Tables.FAN_SEAT_COUNTS));
        assertEquals(Result.reject(Rejection.SEATS_UNAVAILABLE), buySeats(8));
    }

    private Result<Order> buySeats(int quantity) {
        return cluster.call(BUY_SEATS, new Purchase(1, EMAIL, quantity));
    }
}
