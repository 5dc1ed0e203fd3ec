package io.hotshard.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.Watch;
import io.hotshard.client.core.WatchListener;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.server.net.UnsentByteLimit;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes one watch to a connection as server-sent events. It has one write in progress, and keeps only the newest result
 * behind it, which it charges to {@link PendingEvents}. It ends only with its connection, a failure or a dropped result.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write means that the connection is gone, which ends the watch.
final class EventStream implements StreamedBody {
    /** A comment at this interval keeps proxies from closing the connection, and reveals a dead peer. */
    static final long HEARTBEAT_INTERVAL_MS = 15_000;

    private static final byte[] HEARTBEAT = ":\n\n".getBytes(US_ASCII);
    /** An event in the kernel cannot be replaced by a newer one. */
    private static final int SEND_BUFFER_BYTES = 64 * 1024;
    // Each stream draws its delay from this range, so that the streams of a failed node do not all reconnect at once.
    private static final int MIN_RECONNECT_DELAY_MS = 500;
    private static final int MAX_RECONNECT_DELAY_MS = 3_000;

    private static final long MEMORY_RETRY_DELAY_MS = 100;

    private final PendingEvents pendingEvents;
    private final Function<WatchListener<CompletableFuture<byte[]>>, Watch> watchStarter;

    /** The listener of watchStarter gets encoded events. */
    EventStream(PendingEvents pendingEvents, Function<WatchListener<CompletableFuture<byte[]>>, Watch> watchStarter) {
        this.pendingEvents = pendingEvents;
        this.watchStarter = watchStarter;
    }

    /** json must be one line. */
    static byte[] formatEvent(String name, byte[] json) {
        ByteWriter event = new ByteWriter();
        event.writeBytes(("event: " + name + "\ndata: ").getBytes(US_ASCII));
        event.writeBytes(json);
        event.writeBytes("\n\n".getBytes(US_ASCII));
        return event.toByteArray();
    }

    @Override
    public void startBody(
            ChannelHandlerContext context,
            UnsentByteLimit.Account account,
            Function<Object, ChannelFuture> lastChunkWriter) {
        if (context.channel().isOpen()) {
            context.channel().config().setOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
        }
        EventWriter writer = new EventWriter(context, account);
        int reconnectDelayMs = ThreadLocalRandom.current().nextInt(MIN_RECONNECT_DELAY_MS, MAX_RECONNECT_DELAY_MS);
        writer.writeBytes(("retry: " + reconnectDelayMs + "\n\n").getBytes(US_ASCII));
        Watch watch = watchStarter.apply(writer);
        Future<?> heartbeats = context.executor()
                .scheduleWithFixedDelay(
                        writer::writeHeartbeat, HEARTBEAT_INTERVAL_MS, HEARTBEAT_INTERVAL_MS, TimeUnit.MILLISECONDS);
        context.channel().closeFuture().addListener(_ -> {
            watch.close();
            writer.replaceNextResult(null);
            heartbeats.cancel(false);
        });
    }

    /** Its state belongs to the connection's loop. */
    private final class EventWriter implements WatchListener<CompletableFuture<byte[]>> {
        private final ChannelHandlerContext context;
        private final UnsentByteLimit.Account account;
        /** It precedes nextResult. */
        private @Nullable CallException nextError;

        private @Nullable CompletableFuture<byte[]> nextResult;
        /** The event of nextResult, once it is charged. */
        private byte @Nullable [] retainedEvent;
        /** The stream then ends after nextError, since only a new watch repeats an unchanged result. */
        private boolean hasDroppedResult;
        /** Whether a write or a delay will call {@link #resumeWriting}. */
        private boolean isWaiting;

        EventWriter(ChannelHandlerContext context, UnsentByteLimit.Account account) {
            this.context = context;
            this.account = account;
        }

        @Override
        public void handleResult(CompletableFuture<byte[]> event) {
            runOnLoop(() -> {
                if (hasDroppedResult || !context.channel().isActive()) {
                    return;
                }
                replaceNextResult(event);
                event.whenComplete((bytes, _) -> runOnLoop(() -> {
                    writeNextEvent();
                    if (bytes != null) {
                        retainIfPending(event, bytes);
                    }
                }));
            });
        }

        @SuppressWarnings("ReferenceEquality")
        private void retainIfPending(CompletableFuture<byte[]> event, byte[] bytes) {
            if (event != nextResult || retainedEvent != null || bytes.length <= ReplyFrame.MAX_SMALL_REPLY_BYTES) {
                return;
            }
            if (pendingEvents.tryRetainEvent(bytes)) {
                retainedEvent = bytes;
            } else {
                hasDroppedResult = true;
                handleError(new CallException(
                        ErrorCode.OVERLOADED,
                        Outcome.NOT_APPLIED,
                        "the node ends the watch, because its watches have too many unread results",
                        null,
                        0));
            }
        }

        void replaceNextResult(@Nullable CompletableFuture<byte[]> event) {
            if (retainedEvent != null) {
                pendingEvents.releaseEvent(retainedEvent);
                retainedEvent = null;
            }
            nextResult = event;
        }

        /** A retryable error never replaces one such as COMMIT_LOST, after which results can go back. */
        @Override
        public void handleError(CallException error) {
            runOnLoop(() -> {
                if (nextError == null || !error.getErrorCode().isRetryable()) {
                    nextError = error;
                }
                replaceNextResult(null);
                writeNextEvent();
            });
        }

        void writeHeartbeat() {
            if (!isWaiting) {
                writeBytes(HEARTBEAT);
            }
        }

        void writeBytes(byte[] bytes) {
            isWaiting = true;
            account.addBytes(bytes.length);
            ChannelFuture write = context.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes)));
            account.releaseAfterWrite(write, bytes.length);
            write.addListener(_ -> resumeWriting());
        }

        private void resumeWriting() {
            isWaiting = false;
            writeNextEvent();
        }

        private void writeNextEvent() {
            if (isWaiting || !context.channel().isActive()) {
                return;
            }
            if (nextError != null) {
                byte[] json = ErrorResponses.createResponse(nextError)
                        .resolveOutcome(true)
                        .body();
                nextError = null;
                writeBytes(formatEvent("error", json));
            } else if (hasDroppedResult) {
                context.close();
            } else if (nextResult != null && nextResult.isDone()) {
                writeResult(nextResult);
            }
        }

        private void writeResult(CompletableFuture<byte[]> event) {
            if (event.isCompletedExceptionally()) {
                // The watch would not repeat an unchanged result, whereas a new stream gets it.
                context.close();
            } else if (HttpMemory.canHoldResult(event.resultNow().length, account)) {
                replaceNextResult(null);
                writeBytes(event.resultNow());
            } else {
                isWaiting = true;
                context.executor().schedule(this::resumeWriting, MEMORY_RETRY_DELAY_MS, TimeUnit.MILLISECONDS);
            }
        }

        private void runOnLoop(Runnable action) {
            if (context.executor().inEventLoop()) {
                action.run();
            } else {
                context.executor().execute(action);
            }
        }
    }
}
