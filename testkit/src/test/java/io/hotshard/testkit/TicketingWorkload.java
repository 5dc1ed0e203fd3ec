package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.ticketing.Availability;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Event;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.FanOrder;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.HoldRequest;
import io.hotshard.ticketing.ListOrdersRequest;
import io.hotshard.ticketing.Order;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.Purchase;
import io.hotshard.ticketing.Rejection;
import io.hotshard.ticketing.SeatMap;
import io.hotshard.ticketing.SeatMapRequest;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.SeatState;
import io.hotshard.ticketing.SectionSpec;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.TransferFundsRequest;
import io.hotshard.ticketing.TransferOrderRequest;
import io.hotshard.ticketing.Wallet;
import io.hotshard.ticketing.WalletRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Sells small events to fans with little money, and checks that the final state is exactly what the replies imply. */
final class TicketingWorkload implements Workload {
    private static final int SEATS_PER_ROW = 8;
    private static final int ROW_COUNT = 8;
    private static final int SEAT_COUNT = ROW_COUNT * SEATS_PER_ROW;
    private static final long PRICE_CENTS = 100;

    /** An acknowledged order. Replies arrive in any order, so each fan's transfers in and out are only counted. */
    private final class ExpectedOrder {
        final long acknowledgedNs = lastAcknowledgedNs;
        final OrderRequest key;
        final int payerFanId;
        final Purchase purchase;
        final int[] ownershipByFan;
        int lastKnownOwner;
        int refundCount;

        ExpectedOrder(long eventId, int fanId, Purchase purchase, int fanCount) {
            this.key = new OrderRequest(eventId, purchase.orderId());
            this.payerFanId = fanId;
            this.purchase = purchase;
            ownershipByFan = new int[fanCount];
            ownershipByFan[fanId] = 1;
            lastKnownOwner = fanId;
        }
    }

    private final RandomGenerator random;
    private final int eventCount;
    private final int fanCount;
    private final long[] netDepositCentsByFan;
    private final List<ExpectedOrder> orders = new ArrayList<>();
    private final Set<Long> cancelledEventIds = new HashSet<>();
    private final Set<RequestId> acknowledgedRequestIds = new HashSet<>();
    private final EndedHoldChecker endedHolds = new EndedHoldChecker();

    private long lastAcknowledgedNs;

    TicketingWorkload(RandomGenerator random) {
        this.random = random;
        eventCount = random.nextInt(1, 4);
        fanCount = random.nextInt(2, 12);
        netDepositCentsByFan = new long[fanCount];
    }

    @Override
    public Application getApplication() {
        return new OrderSequenceApplication(new LateExpiryApplication());
    }

    @Override
    public void loadData(Requests requests) {
        List<SectionSpec> sections = List.of(new SectionSpec("floor", ROW_COUNT, SEATS_PER_ROW, PRICE_CENTS));
        for (int eventId = 0; eventId < eventCount; eventId++) {
            Integer maxSeatsPerFan = random.nextBoolean() ? null : 12;
            long holdTimeoutMs = Simulation.SCHEDULED_CALL_HORIZON_MS;
            executeRequest(
                    requests,
                    Functions.CREATE_EVENT,
                    new CreateEventRequest(eventId, sections, null, maxSeatsPerFan, holdTimeoutMs));
        }
        for (int fanId = 0; fanId < fanCount; fanId++) {
            netDepositCentsByFan[fanId] = random.nextLong(1, 20 * PRICE_CENTS);
            executeRequest(requests, Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, netDepositCentsByFan[fanId]));
        }
    }

    @Override
    public void submitRequest(Requests requests) {
        int eventId = random.nextInt(eventCount);
        int fanId = random.nextInt(fanCount);
        int choice = random.nextInt(1000);
        if (choice < 300) {
            submitWrite(
                    requests,
                    Functions.PURCHASE_SEATS,
                    drawSeatRequest(eventId, fanId),
                    purchase -> orders.add(new ExpectedOrder(eventId, fanId, purchase, fanCount)));
        } else if (choice < 450) {
            submitHold(requests, eventId, fanId);
        } else if (choice < 650) {
            submitMoneyMovement(requests, fanId);
        } else if (choice < 750) {
            requests.submitRequest(Functions.LIST_ORDERS, new ListOrdersRequest(fanId), _ -> {});
        } else if (choice < 752) {
            EventRequest event = new EventRequest(eventId);
            submitWrite(requests, Functions.CANCEL_EVENT, event, _ -> cancelledEventIds.add(event.eventId()));
        } else if (!orders.isEmpty()) {
            submitOrderChange(requests, orders.get(random.nextInt(orders.size() / 2, orders.size())), fanId);
        }
    }

    @Override
    public void checkInvariants(Requests requests) {
        OrderSequenceApplication.checkIdOrder(requests);
        endedHolds.checkHeldSeats();
        orders.forEach(order -> checkOrder(requests, order));
        List<ExpectedOrder> liveOrders =
                orders.stream().filter(order -> !isRefunded(order)).toList();
        for (int eventId = 0; eventId < eventCount; eventId++) {
            checkSeats(requests, eventId, liveOrders);
        }
        for (int fanId = 0; fanId < fanCount; fanId++) {
            checkFan(requests, fanId, liveOrders);
        }
    }

    @Override
    public boolean checksBackups() {
        return true;
    }

    @Override
    public void checkBackup(BackupContent content) {
        List<Order> storedOrders = content.tables().exportTable(Tables.ORDERS);
        Set<OrderRequest> storedKeys = new HashSet<>();
        storedOrders.forEach(order -> storedKeys.add(new OrderRequest(order.eventId(), order.orderId())));
        for (ExpectedOrder order : orders) {
            assertTrue(
                    order.acknowledgedNs >= content.startNs() || storedKeys.contains(order.key),
                    "the backup lacks " + order.key);
        }
        List<Order> liveOrders =
                storedOrders.stream().filter(order -> !order.refunded()).toList();
        long paidCents = liveOrders.stream().mapToLong(Order::totalCents).sum();
        assertEquals(paidCents, sumColumn(content, Tables.EVENTS, Event::revenueCents), "the revenue");
        assertEquals(paidCents, sumColumn(content, Tables.WALLETS, Wallet::refundableCents), "the wallets' payments");
        assertEquals(paidCents, sumColumn(content, Tables.FAN_ORDERS, FanOrder::totalCents), "the fans' orders");
    }

    private static <R extends Record> long sumColumn(BackupContent content, Table<R> table, ToLongFunction<R> column) {
        return content.tables().exportTable(table).stream().mapToLong(column).sum();
    }

    private SeatRequest drawSeatRequest(int eventId, int fanId) {
        return random.nextBoolean()
                ? SeatRequest.ofQuantity(eventId, fanId, random.nextInt(1, 4))
                : SeatRequest.ofSeats(eventId, fanId, random.nextInt(SEAT_COUNT));
    }

    private void submitHold(Requests requests, int eventId, int fanId) {
        int requestIndex = endedHolds.recordRequest();
        submitWrite(requests, Functions.HOLD_SEATS, drawSeatRequest(eventId, fanId), held -> {
            var acknowledgedHold = new EndedHoldChecker.AcknowledgedHold(eventId, held, requestIndex);
            endedHolds.recordHold(acknowledgedHold);
            Consumer<Enum<?>> onRejected = rejection -> {
                if (rejection == Rejection.HOLD_NOT_FOUND) {
                    endedHolds.readSeats(requests, acknowledgedHold);
                }
            };
            // A checkout, a release and the expiry race with each other.
            HoldRequest hold = new HoldRequest(eventId, held.holdId(), fanId);
            if (random.nextBoolean()) {
                submitWrite(
                        requests,
                        Functions.CHECKOUT_HOLD,
                        hold,
                        purchase -> orders.add(new ExpectedOrder(eventId, fanId, purchase, fanCount)),
                        onRejected);
            }
            if (random.nextBoolean()) {
                submitWrite(requests, Functions.RELEASE_HOLD, hold, _ -> {}, onRejected);
            }
        });
    }

    private void submitMoneyMovement(Requests requests, int fanId) {
        long amountCents = random.nextLong(1, 5 * PRICE_CENTS);
        int recipient = random.nextInt(fanCount);
        if (recipient == fanId) {
            DepositRequest deposit = new DepositRequest(fanId, amountCents);
            submitWrite(requests, Functions.DEPOSIT_FUNDS, deposit, _ -> netDepositCentsByFan[fanId] += amountCents);
            return;
        }
        submitWrite(requests, Functions.TRANSFER_FUNDS, new TransferFundsRequest(fanId, recipient, amountCents), _ -> {
            netDepositCentsByFan[fanId] -= amountCents;
            netDepositCentsByFan[recipient] += amountCents;
        });
    }

    private void submitOrderChange(Requests requests, ExpectedOrder order, int recipient) {
        int owner = order.lastKnownOwner;
        if (recipient == owner || random.nextBoolean()) {
            submitWrite(requests, Functions.REFUND_ORDER, order.key, _ -> order.refundCount++);
            return;
        }
        TransferOrderRequest transfer =
                new TransferOrderRequest(order.key.eventId(), order.key.orderId(), owner, recipient);
        submitWrite(requests, Functions.TRANSFER_ORDER, transfer, _ -> {
            order.ownershipByFan[owner]--;
            order.ownershipByFan[recipient]++;
            order.lastKnownOwner = recipient;
        });
    }

    private <A extends Record, V extends Record> void submitWrite(
            Requests requests, TransactionFunction<A, V> function, A arguments, Consumer<V> onAcknowledged) {
        submitWrite(requests, function, arguments, onAcknowledged, _ -> {});
    }

    /** Passes the result to one of the listeners once, however many calls of the request return it. */
    private <A extends Record, V extends Record> void submitWrite(
            Requests requests,
            TransactionFunction<A, V> function,
            A arguments,
            Consumer<V> onAcknowledged,
            Consumer<Enum<?>> onRejected) {
        requests.submitCancellableRequest(function, arguments, outcome -> {
            Result<V> result = outcome.result();
            if (result == null || !acknowledgedRequestIds.add(outcome.requestId())) {
                return;
            }
            if (result.isOk()) {
                lastAcknowledgedNs = outcome.endNs();
                onAcknowledged.accept(result.getValue());
            } else {
                onRejected.accept(result.getRejection());
            }
        });
    }

    private boolean isRefunded(ExpectedOrder order) {
        return order.refundCount > 0 || cancelledEventIds.contains(order.key.eventId());
    }

    private void checkOrder(Requests requests, ExpectedOrder expected) {
        Order order = executeRequest(requests, Functions.GET_ORDER, expected.key);
        assertTrue(expected.refundCount <= 1, "refundCount of " + expected.key);
        assertEquals(isRefunded(expected), order.refunded(), "refunded of " + expected.key);
        assertArrayEquals(expected.purchase.seats(), order.seats(), "seats of " + expected.key);
        int[] ownershipByFan = new int[fanCount];
        ownershipByFan[(int) order.ownerFanId()] = 1;
        assertArrayEquals(expected.ownershipByFan, ownershipByFan, "owner of " + expected.key);
    }

    private void checkSeats(Requests requests, long eventId, List<ExpectedOrder> liveOrders) {
        BitSet soldSeats = new BitSet();
        for (ExpectedOrder order : liveOrders) {
            if (order.key.eventId() == eventId) {
                for (int seat : order.purchase.seats()) {
                    assertTrue(!soldSeats.get(seat), "seat=" + seat + " of eventId=" + eventId + " was sold twice");
                    soldSeats.set(seat);
                }
            }
        }
        int soldCount = soldSeats.cardinality();
        assertEquals(
                new Availability(SEAT_COUNT - soldCount, 0, soldCount, soldCount * PRICE_CENTS),
                executeRequest(requests, Functions.GET_AVAILABILITY, new EventRequest(eventId)));
        SeatMap seatMap = executeRequest(requests, Functions.GET_SEAT_MAP, new SeatMapRequest(eventId));
        for (int seat = 0; seat < SEAT_COUNT; seat++) {
            assertEquals(soldSeats.get(seat) ? SeatState.SOLD : SeatState.FREE, seatMap.getState(seat), "seat=" + seat);
        }
    }

    private void checkFan(Requests requests, int fanId, List<ExpectedOrder> liveOrders) {
        long paidCents = liveOrders.stream()
                .filter(order -> order.payerFanId == fanId)
                .mapToLong(order -> order.purchase.totalCents())
                .sum();
        long balanceCents = executeRequest(requests, Functions.GET_WALLET, new WalletRequest(fanId))
                .balanceCents();
        assertEquals(netDepositCentsByFan[fanId] - paidCents, balanceCents, "balanceCents of fanId=" + fanId);
        assertTrue(balanceCents >= 0, "balanceCents=" + balanceCents + " of fanId=" + fanId);

        Set<OrderRequest> expectedKeys = new HashSet<>();
        liveOrders.stream()
                .filter(order -> order.ownershipByFan[fanId] == 1)
                .forEach(order -> expectedKeys.add(order.key));
        Set<OrderRequest> listedKeys = new HashSet<>();
        executeRequest(requests, Functions.LIST_ORDERS, new ListOrdersRequest(fanId))
                .orders()
                .forEach(order -> listedKeys.add(new OrderRequest(order.eventId(), order.orderId())));
        assertEquals(expectedKeys, listedKeys, "orders of fanId=" + fanId);
    }

    private static <A extends Record, V extends Record> V executeRequest(
            Requests requests, TransactionFunction<A, V> function, A arguments) {
        return requests.executeRequest(function, arguments).requireResult().getValue();
    }
}
