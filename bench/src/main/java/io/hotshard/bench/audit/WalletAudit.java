package io.hotshard.bench.audit;

import static io.hotshard.bench.history.CallRecord.NONE;

import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.Status;
import io.hotshard.bench.history.Violations.Kind;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** Computes each wallet's final balance, and checks every answer that depends on a balance or an order list. */
final class WalletAudit {
    private final Ledger ledger;
    private final Dataset dataset;
    private final CallGroups callsByFan;

    WalletAudit(Ledger ledger) {
        this.ledger = ledger;
        this.dataset = ledger.dataset;
        callsByFan = new CallGroups(
                ledger.history,
                dataset.getFanCount(),
                (call, keys) -> visitFans(call, fanIndex -> {
                    if (ledger.scope.includesFan(fanIndex)) {
                        keys.accept(fanIndex);
                    }
                }));
    }

    /** Returns the expected final balances by fan index. Only those of the fans in scope are valid. */
    long[] auditWallets() {
        long[] balancesCents = new long[dataset.getFanCount()];
        ledger.streamFanIndexes().parallel().forEach(index -> balancesCents[index] = auditWallet(index));
        return balancesCents;
    }

    private long auditWallet(int fanIndex) {
        long balanceCents = dataset.getInitialBalanceCents(fanIndex);
        Bounds balance = new Bounds(balanceCents);
        Bounds orderCount = new Bounds(0);
        List<CallRecord> dependentCalls = new ArrayList<>();
        for (int callIndex : callsByFan.getCallIndexes(fanIndex)) {
            CallRecord call = ledger.history.getCall(callIndex);
            long changeCents = call.isOk() ? getChangeCents(call, fanIndex) : 0;
            if (changeCents != 0) {
                balanceCents += changeCents;
                balance.addChange(changeCents, call.sendUs, call.replyUs);
            }
            int orderCountChange = call.isOk() ? getOrderCountChange(call, fanIndex) : 0;
            if (orderCountChange != 0) {
                orderCount.addChange(orderCountChange, call.sendUs, call.replyUs);
            }
            if (changeCents < 0 || call.status == Status.INSUFFICIENT_FUNDS || isWalletRead(call)) {
                dependentCalls.add(call);
            }
        }
        dependentCalls.forEach(call -> checkAnswer(call, balance, orderCount));
        return balanceCents;
    }

    private void checkAnswer(CallRecord call, Bounds balance, Bounds orderCount) {
        if (call.status == Status.INSUFFICIENT_FUNDS) {
            if (!balance.canBeAtMost(findMaxPriceCents(call) - 1, call.sendUs, call.replyUs)) {
                reportViolation(Kind.UNJUSTIFIED_REJECTION, call, ", but the wallet had enough throughout");
            }
        } else if (call.operation == Operation.LIST_ORDERS) {
            if (call.resultValue != NONE && !orderCount.canBeEqual(call.resultValue, call.sendUs, call.replyUs)) {
                reportViolation(Kind.WRONG_READ, call, " shows an impossible number of orders");
            }
        } else if (isWalletRead(call)) {
            if (!balance.canBeEqual(call.resultValue, call.sendUs, call.replyUs)) {
                reportViolation(Kind.WRONG_READ, call, " shows an impossible balance");
            }
        } else if (!balance.canBeAtLeast(0, call.replyUs + 1, call.replyUs + 1)) {
            reportViolation(Kind.WRONG_BALANCE, call, " overdrew the wallet");
        }
    }

    private void visitFans(CallRecord call, IntConsumer consumer) {
        if (call.status == Status.INSUFFICIENT_FUNDS) {
            consumer.accept(call.fanIndex);
        } else if (call.isOk()) {
            switch (call.operation) {
                case PURCHASE_SEATS, CHECKOUT_HOLD, DEPOSIT_FUNDS, GET_WALLET, LIST_ORDERS ->
                    consumer.accept(call.fanIndex);
                case TRANSFER_FUNDS, TRANSFER_ORDER -> {
                    consumer.accept(call.fanIndex);
                    consumer.accept(call.recipientIndex);
                }
                case REFUND_ORDER -> {
                    consumer.accept(call.fanIndex);
                    int payerIndex = findPayerIndex(call);
                    if (payerIndex != call.fanIndex) {
                        consumer.accept(payerIndex);
                    }
                }
                default -> {}
            }
        }
    }

    /** A refund's own fanIndex is the order's owner at that time. */
    private int findPayerIndex(CallRecord refund) {
        int orderIndex = ledger.findSubject(refund);
        return orderIndex == NONE ? refund.fanIndex : ledger.history.getCall(orderIndex).fanIndex;
    }

    private static boolean isWalletRead(CallRecord call) {
        return call.operation == Operation.GET_WALLET
                || call.operation == Operation.DEPOSIT_FUNDS
                || call.operation == Operation.LIST_ORDERS;
    }

    private static int getOrderCountChange(CallRecord call, int fanIndex) {
        return switch (call.operation) {
            case PURCHASE_SEATS, CHECKOUT_HOLD -> 1;
            case REFUND_ORDER -> fanIndex == call.fanIndex ? -1 : 0;
            case TRANSFER_ORDER -> fanIndex == call.fanIndex ? -1 : 1;
            default -> 0;
        };
    }

    private long getChangeCents(CallRecord call, int fanIndex) {
        return switch (call.operation) {
            case PURCHASE_SEATS, CHECKOUT_HOLD -> -call.amountCents;
            case DEPOSIT_FUNDS -> call.amountCents;
            case REFUND_ORDER -> fanIndex == findPayerIndex(call) ? call.amountCents : 0;
            case TRANSFER_FUNDS -> fanIndex == call.fanIndex ? -call.amountCents : call.amountCents;
            default -> 0;
        };
    }

    /** A rejected best-available purchase does not say which seats it found, so it can have cost the highest price. */
    private long findMaxPriceCents(CallRecord call) {
        if (call.operation == Operation.TRANSFER_FUNDS) {
            return call.amountCents;
        }
        if (call.operation == Operation.CHECKOUT_HOLD) {
            int holdIndex = ledger.findSubject(call);
            return holdIndex == NONE ? 0 : computePriceCents(ledger.history.getCall(holdIndex));
        }
        if (call.operation != Operation.PURCHASE_SEATS) {
            return 0;
        }
        return call.namedSeats ? computePriceCents(call) : call.quantity * dataset.getPriceCents(call.eventIndex, 0);
    }

    private long computePriceCents(CallRecord call) {
        return dataset.computePriceCents(call.eventIndex, call.firstSeat, call.quantity);
    }

    private void reportViolation(Kind kind, CallRecord call, String problem) {
        ledger.violations.addViolation(kind, ledger.describeCall(call) + problem);
    }
}
