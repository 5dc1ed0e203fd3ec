package io.hotshard.ticketing.legacy;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.Rejection;
import io.hotshard.ticketing.Tables;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * In earlier releases, transferFunds had the argument home, which is part of their results' fingerprints. Some ran the
 * transfer at the recipient if it said so, and stored the result there.
 */
public final class RecipientHomeRevision implements Application {
    enum Home {
        SENDER,
        RECIPIENT
    }

    record Transfer(
            long fromFanId,
            long toFanId,
            long amountCents,
            @Nullable Home home) {}

    @Override
    public List<Table<?>> getTables() {
        return List.of();
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(TransactionFunction.define(Functions.TRANSFER_FUNDS.getName(), Transfer.class, Empty.class)
                .rejectWith(Rejection.class)
                .homeIn(Tables.FAN, Transfer::toFanId)
                .writes((context, transfer) -> {
                    throw new IllegalStateException("a previous revision cannot execute " + transfer);
                }));
    }
}
