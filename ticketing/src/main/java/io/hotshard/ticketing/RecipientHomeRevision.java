package io.hotshard.ticketing;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/**
 * Earlier releases ran a transfer at the recipient if its home said so, and stored its result there. A retry can have
 * another home, so this selects the recipient for all arguments.
 */
final class RecipientHomeRevision implements Application {
    @Override
    public List<Table<?>> getTables() {
        return List.of();
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                TransactionFunction.define(Functions.TRANSFER_FUNDS.getName(), TransferFundsRequest.class, Empty.class)
                        .rejectWith(Rejection.class)
                        .homeIn(Tables.FAN, TransferFundsRequest::toFanId)
                        .writes(Wallets::transferFunds));
    }
}
