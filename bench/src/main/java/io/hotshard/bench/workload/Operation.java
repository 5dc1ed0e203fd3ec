package io.hotshard.bench.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import io.hotshard.api.Priority;
import io.hotshard.ticketing.TicketingApplication;

/** The ticketing functions that a workload can call. Ordinals are stored in histories. */
public enum Operation {
    PURCHASE_SEATS("purchaseSeats", true),
    HOLD_SEATS("holdSeats", true),
    RELEASE_HOLD("releaseHold", true),
    CHECKOUT_HOLD("checkoutHold", true),
    REFUND_ORDER("refundOrder", true),
    TRANSFER_ORDER("transferOrder", true),
    DEPOSIT_FUNDS("depositFunds", true),
    TRANSFER_FUNDS("transferFunds", true),
    GET_WALLET("getWallet", false),
    GET_AVAILABILITY("getAvailability", false),
    GET_SEAT_MAP("getSeatMap", false),
    GET_ORDER("getOrder", false),
    LIST_ORDERS("listOrders", false);

    private final String functionName;
    private final boolean write;
    private final boolean highPriority;

    Operation(String functionName, boolean write) {
        this.functionName = functionName;
        this.write = write;
        this.highPriority = new TicketingApplication()
                .getFunctions().stream()
                        .anyMatch(function ->
                                function.getName().equals(functionName) && function.getPriority() == Priority.HIGH);
    }

    @JsonValue
    public String getFunctionName() {
        return functionName;
    }

    public boolean isWrite() {
        return write;
    }

    public boolean isHighPriority() {
        return highPriority;
    }

    public boolean takesSeats() {
        return this == PURCHASE_SEATS || this == HOLD_SEATS;
    }

    public boolean createsOrder() {
        return this == PURCHASE_SEATS || this == CHECKOUT_HOLD;
    }

    public boolean needsHold() {
        return this == RELEASE_HOLD || this == CHECKOUT_HOLD;
    }

    public boolean needsOrder() {
        return this == REFUND_ORDER || this == TRANSFER_ORDER || this == GET_ORDER;
    }

    /** Returns whether an OK result of this operation provides the hold or order that next needs. */
    boolean canPrecede(Operation next) {
        return this == HOLD_SEATS ? next.needsHold() : (createsOrder() || this == TRANSFER_ORDER) && next.needsOrder();
    }
}
