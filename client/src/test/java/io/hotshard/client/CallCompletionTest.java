package io.hotshard.client;

import static io.hotshard.client.EchoApplication.ECHO;
import static io.hotshard.client.EchoApplication.ENTRIES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.Result;
import io.hotshard.client.EchoApplication.Message;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.client.core.FunctionCall;
import io.hotshard.client.net.Transports;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every call and export completes, whatever is thrown and whenever the client closes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallCompletionTest {
    private static final Message MESSAGE = new Message(7, "text");
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
    private static final ClientOptions OPTIONS = ClientOptions.DEFAULT.withTimeout(LONG_TIMEOUT);

    private record ThrowingCallback(Error failure) implements CallCallback<Result<Message>> {
        @Override
        public void handleResult(Result<Message> result) {
            throw failure;
        }

        @Override
        public void handleError(CallException error) {
            throw failure;
        }
    }

    @AutoClose
    private final MockNode node = new MockNode(null);

    private final ClusterFile cluster = node.createClusterFile(MockNode.TOKEN, MockNode.ADMIN_TOKEN, null);
    private final EventLoopGroup group = Transports.createEventLoopGroup(1, "client");

    @AfterEach
    void stopEventLoop() {
        group.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }

    @Test
    void timesOutOtherCallsWhenCallbackThrowsError() {
        node.unresponsive.set(true);
        try (HotshardClient client =
                HotshardClient.create(cluster, OPTIONS.withTimeout(Duration.ofSeconds(1)), group)) {
            List<CompletableFuture<?>> calls = CompletableFuture.supplyAsync(
                            () -> {
                                List<CompletableFuture<?>> futures = new ArrayList<>();
                                for (int index = 0; index < 10; index++) {
                                    client.submitCall(
                                            ECHO,
                                            MESSAGE,
                                            null,
                                            new ThrowingCallback(new NoClassDefFoundError("expected by the test")));
                                    futures.add(client.callAsync(ECHO, MESSAGE));
                                }
                                return futures;
                            },
                            group)
                    .join();
            for (CompletableFuture<?> call : calls) {
                String message = awaitError(call).getMessage();
                assertEquals(-1, message.indexOf("restarted"), message);
            }
        }
    }

    /** The core's own callbacks are not guarded, so these interrupt it in a reply or in a scan for timeouts. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsSentCallsAsUnknownAndRecoversAfterErrorInCore(boolean interruptsReply) throws Exception {
        CompletableFuture<Throwable> uncaught = new CompletableFuture<>();
        group.submit(() -> Thread.currentThread()
                        .setUncaughtExceptionHandler((thread, failure) -> uncaught.complete(failure)))
                .sync();
        CoreDriver driver = new CoreDriver(cluster, MockNode.TOKEN, OPTIONS, group.next());
        node.unresponsive.set(true);
        CompletableFuture<Result<Message>> sentCall = submitCall(driver);
        waitForDroppedFrame();

        node.unresponsive.set(!interruptsReply);
        OutOfMemoryError failure = new OutOfMemoryError("expected by the test");
        driver.submitCall(
                FunctionCall.createCall(ECHO, MESSAGE, null, new ThrowingCallback(failure)),
                interruptsReply ? LONG_TIMEOUT.toNanos() : MILLISECONDS.toNanos(50));

        assertSame(failure, uncaught.get(20, SECONDS));
        assertEquals(Outcome.UNKNOWN, awaitError(sentCall).getOutcome());
        node.unresponsive.set(false);
        assertEquals(MESSAGE, submitCall(driver).get(20, SECONDS).getValue());
    }

    @Test
    void failsCallWhoseResultDecoderThrowsError() {
        CoreDriver driver = new CoreDriver(cluster, MockNode.TOKEN, OPTIONS, group.next());
        CompletableFuture<Object> future = new CompletableFuture<>();
        driver.submitCall(
                new FunctionCall<>(
                        EncodedCall.encodeCall(ECHO, MESSAGE),
                        reader -> {
                            throw new ExceptionInInitializerError("expected by the test");
                        },
                        null,
                        new FutureCallback<>(future)),
                LONG_TIMEOUT.toNanos());
        assertEquals(ErrorCode.FUNCTION_FAILED, awaitError(future).getErrorCode());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsExportOnClose(boolean sharesEventLoop) throws InterruptedException {
        HotshardClient client = sharesEventLoop
                ? HotshardClient.connect(cluster, OPTIONS, group)
                : HotshardClient.connect(cluster, OPTIONS);
        node.unresponsive.set(true);
        Runnable export = () -> client.exportTable(ENTRIES, row -> {});
        CompletableFuture<Void> runningExport = CompletableFuture.runAsync(export);
        waitForDroppedFrame();

        client.close();

        assertEquals(ErrorCode.UNAVAILABLE, awaitError(runningExport).getErrorCode());
        assertEquals(
                ErrorCode.UNAVAILABLE,
                awaitError(CompletableFuture.runAsync(export)).getErrorCode());
    }

    @Test
    void failsCallsWhenEventLoopEndsBeforeClose() throws InterruptedException {
        HotshardClient client = HotshardClient.connect(cluster, OPTIONS, group);
        node.unresponsive.set(true);
        CompletableFuture<?> call = client.callAsync(ECHO, MESSAGE);
        waitForDroppedFrame();

        stopEventLoop();
        client.close();

        assertEquals(Outcome.UNKNOWN, awaitError(call).getOutcome());
    }

    private static CompletableFuture<Result<Message>> submitCall(CoreDriver driver) {
        CompletableFuture<Result<Message>> future = new CompletableFuture<>();
        driver.submitCall(
                FunctionCall.createCall(ECHO, MESSAGE, null, new FutureCallback<>(future)), LONG_TIMEOUT.toNanos());
        return future;
    }

    private static HotshardException awaitError(CompletableFuture<?> future) {
        Throwable failure = assertThrows(ExecutionException.class, () -> future.get(20, SECONDS));
        return assertInstanceOf(HotshardException.class, failure.getCause());
    }

    private void waitForDroppedFrame() throws InterruptedException {
        while (node.droppedFrameCount.get() == 0) {
            Thread.sleep(5);
        }
    }
}
