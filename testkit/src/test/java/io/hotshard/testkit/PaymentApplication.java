package io.hotshard.testkit;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/** Counts each payment in its merchant's row and in its payer's, so that a partly applied one shows in their sums. */
final class PaymentApplication implements Application {
    record Merchant(@PartitionId long merchantId, long paymentCount) {}

    /** A stored value omits the partition ID, so payerIdCopy shows for which row the value was written. */
    record Payer(@PartitionId long payerId, long payerIdCopy, long paymentCount) {}

    record Payment(long merchantId, long payerId) {}

    record Receipt(long merchantId, long transactionId, ScheduledCall scheduledCall) {}

    static final PartitionKind PARTITION = PartitionKind.define("partition");
    static final Table<Merchant> MERCHANTS = Table.define(1, "merchants", PARTITION, Merchant.class);
    static final Table<Payer> PAYERS = Table.defineLendable(2, "payers", PARTITION, Payer.class);

    static final TransactionFunction<Payment, Receipt> RECORD_PAYMENT = TransactionFunction.define(
                    "recordPayment", Payment.class, Receipt.class)
            .homeIn(PARTITION, Payment::merchantId)
            .writes(PaymentApplication::recordPayment);

    private static final TransactionFunction<Payment, Empty> IGNORE_PAYMENT = TransactionFunction.define(
                    "ignorePayment", Payment.class, Empty.class)
            .homeIn(PARTITION, Payment::merchantId)
            .writes((_, _) -> Result.ok());

    @Override
    public List<Table<?>> getTables() {
        return List.of(MERCHANTS, PAYERS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(RECORD_PAYMENT, IGNORE_PAYMENT);
    }

    private static Result<Receipt> recordPayment(TransactionContext context, Payment payment) {
        Payer payer = context.get(PAYERS, payment.payerId());
        context.put(
                PAYERS,
                payer == null
                        ? new Payer(payment.payerId(), payment.payerId(), 1)
                        : new Payer(payment.payerId(), payer.payerIdCopy(), payer.paymentCount() + 1));
        Merchant merchant = context.get(MERCHANTS, payment.merchantId());
        context.put(MERCHANTS, new Merchant(payment.merchantId(), merchant == null ? 1 : merchant.paymentCount() + 1));
        ScheduledCall scheduledCall = context.schedule(Long.MAX_VALUE, IGNORE_PAYMENT, payment);
        return Result.ok(new Receipt(payment.merchantId(), context.getTransactionId(), scheduledCall));
    }
}
