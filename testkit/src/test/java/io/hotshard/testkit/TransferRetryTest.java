package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.RequestId;
import io.hotshard.testkit.application.TestCluster;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.TicketingApplication;
import io.hotshard.ticketing.TransferFundsRequest;
import io.hotshard.ticketing.TransferFundsRequest.Home;
import io.hotshard.ticketing.WalletRequest;
import org.junit.jupiter.api.Test;

class TransferRetryTest {
    @Test
    void paysOnceWhenARetryChangesTheHome() {
        try (TestCluster cluster = TestCluster.startCluster(new TicketingApplication())) {
            cluster.call(Functions.DEPOSIT_FUNDS, new DepositRequest(1, 1000));
            RequestId requestId = cluster.createRequestId();
            cluster.call(Functions.TRANSFER_FUNDS, new TransferFundsRequest(1, 2, 100, Home.SENDER), requestId);

            TransferFundsRequest retry = new TransferFundsRequest(1, 2, 100, Home.RECIPIENT);
            HotshardException error = assertThrows(
                    HotshardException.class, () -> cluster.call(Functions.TRANSFER_FUNDS, retry, requestId));
            assertEquals(ErrorCode.REQUEST_ID_CONFLICT, error.getErrorCode());
            assertEquals(
                    900,
                    cluster.call(Functions.GET_WALLET, new WalletRequest(1))
                            .getValue()
                            .balanceCents());
        }
    }
}
