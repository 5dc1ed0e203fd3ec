package io.hotshard.ticketing;

import static io.hotshard.ticketing.Tables.WALLETS;

import io.hotshard.api.Empty;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionContext;

/** The functions on wallets. */
final class Wallets {
    private Wallets() {}

    static Result<Balance> depositFunds(TransactionContext context, DepositRequest request) {
        Wallet wallet = getOrCreateWallet(context, request.fanId()).depositCents(request.amountCents());
        context.put(WALLETS, wallet);
        return Result.ok(new Balance(wallet.balanceCents()));
    }

    static Result<Empty> transferFunds(TransactionContext context, TransferFundsRequest request) {
        context.prefetch(WALLETS, request.toFanId());
        Wallet sender = context.get(WALLETS, request.fromFanId());
        if (sender == null || sender.balanceCents() < request.amountCents()) {
            return Rejection.INSUFFICIENT_FUNDS.toResult();
        }
        context.put(WALLETS, sender.withdrawCents(request.amountCents()));
        context.put(WALLETS, getOrCreateWallet(context, request.toFanId()).depositCents(request.amountCents()));
        return Result.ok();
    }

    static Result<Balance> getWallet(TransactionContext context, WalletRequest request) {
        Wallet wallet = context.get(WALLETS, request.fanId());
        return wallet == null ? Rejection.WALLET_NOT_FOUND.toResult() : Result.ok(new Balance(wallet.balanceCents()));
    }

    private static Wallet getOrCreateWallet(TransactionContext context, long fanId) {
        Wallet wallet = context.get(WALLETS, fanId);
        return wallet == null ? new Wallet(fanId, 0, 0) : wallet;
    }
}
