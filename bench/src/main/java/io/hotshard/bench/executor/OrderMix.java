package io.hotshard.bench.executor;

import io.hotshard.api.Catalog;
import io.hotshard.server.application.LoadedApplication;
import java.io.IOException;

/** An {@link OrderSale} with remote wallets. The replicas load {@link OrderApplication} from a jar. */
final class OrderMix implements CallMix {
    private final boolean isFullOrder;
    private final int fanCount;
    private final Catalog catalog;
    private int orderCount;

    @SuppressWarnings("NullAway.Init") // loadRows precedes every use.
    private OrderSale sale;

    OrderMix(boolean isFullOrder, int fanCount) throws IOException {
        this.isFullOrder = isFullOrder;
        this.fanCount = fanCount;
        this.catalog =
                LoadedApplication.loadJar(ApplicationJars.createOrderJar(), 0).catalog();
    }

    @Override
    public Catalog getCatalog() {
        return catalog;
    }

    @Override
    public Kind getKind() {
        return Kind.REMOTE;
    }

    @Override
    public void loadRows(InProcessClients clients, int attemptCount) {
        long showId = clients.findHotPartitionId(OrderApplication.SHOW, FIRST_ID);
        sale = new OrderSale(clients, isFullOrder, showId, fanCount, attemptCount);
        sale.loadRows();
    }

    @Override
    public void sendAttempt(InProcessClients clients) {
        sale.sendOrder(orderCount++);
    }

    @Override
    public void auditRows(InProcessClients clients) {
        sale.auditRows(orderCount);
    }
}
