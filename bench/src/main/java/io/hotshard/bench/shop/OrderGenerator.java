package io.hotshard.bench.shop;

import io.hotshard.api.Result;
import io.hotshard.bench.executor.ShopApplication;
import io.hotshard.bench.executor.ShopApplication.NewOrder;
import io.hotshard.bench.executor.ShopApplication.Order;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.net.Transports;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends orders in an open loop, at a constant rate from the first instant. */
final class OrderGenerator implements AutoCloseable {
    private static final int THREAD_COUNT = 4;
    /** A multiple of THREAD_COUNT, so that attempt i and its client both belong to thread i % THREAD_COUNT. */
    private static final int CLIENT_COUNT = 64;

    private static final long TICK_US = 200;
    private static final long START_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** One order. Its delays are measured from its scheduled send time. */
    final class Attempt implements CallCallback<Result<Order>> {
        private final NewOrder order;
        private final long offsetNs;
        long sendLagNs;
        long latencyNs;

        /** Null if the call ended with an error. */
        @Nullable
        Result<Order> result;

        private Attempt(NewOrder order, long offsetNs) {
            this.order = order;
            this.offsetNs = offsetNs;
        }

        @Override
        public void handleResult(Result<Order> newResult) {
            latencyNs = getElapsedNs();
            result = newResult;
            remainingAttempts.countDown();
        }

        @Override
        public void handleError(CallException error) {
            remainingAttempts.countDown();
        }

        private long getElapsedNs() {
            return System.nanoTime() - startNs - offsetNs;
        }
    }

    private final EventLoopGroup loops = Transports.createEventLoopGroup(THREAD_COUNT, "generator");
    private final List<HotshardClient> clients = new ArrayList<>();
    private final List<Attempt> attempts;
    private final CountDownLatch remainingAttempts;
    private long startNs;

    OrderGenerator(List<NewOrder> orders, int ordersPerSecond) {
        attempts = IntStream.range(0, orders.size())
                .mapToObj(index -> new Attempt(orders.get(index), TimeUnit.SECONDS.toNanos(index) / ordersPerSecond))
                .toList();
        remainingAttempts = new CountDownLatch(orders.size());
    }

    /** Returns the attempts in the order of the schedule, once all have ended. */
    List<Attempt> sendOrders(ClusterFile cluster) throws InterruptedException {
        for (int index = 0; index < CLIENT_COUNT; index++) {
            clients.add(HotshardClient.connect(cluster, ClientOptions.DEFAULT, loops.next()));
            clients.getLast().connectToAllNodes();
        }
        startNs = System.nanoTime() + START_DELAY_NS;
        IntStream.range(0, THREAD_COUNT).forEach(this::scheduleTick);
        remainingAttempts.await();
        return attempts;
    }

    @Override
    public void close() {
        clients.forEach(HotshardClient::close);
        loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void scheduleTick(int nextIndex) {
        EventLoop loop = clients.get(nextIndex % CLIENT_COUNT).getEventLoop();
        var _ = loop.schedule(() -> sendDueOrders(nextIndex), TICK_US, TimeUnit.MICROSECONDS);
    }

    private void sendDueOrders(int firstIndex) {
        for (int index = firstIndex; index < attempts.size(); index += THREAD_COUNT) {
            Attempt attempt = attempts.get(index);
            attempt.sendLagNs = attempt.getElapsedNs();
            if (attempt.sendLagNs < 0) {
                scheduleTick(index);
                return;
            }
            clients.get(index % CLIENT_COUNT).submitCall(ShopApplication.PLACE_ORDER, attempt.order, null, attempt);
        }
    }
}
