package io.hotshard.server.http;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.server.admin.AdminPaths;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of request bodies over all connections. A body above MAX_SMALL_BODY_BYTES needs a token and one of
 * the router's permits, which the connection keeps until it has answered all its requests.
 */
final class BodyLimiter extends ChannelDuplexHandler {
    static final int MAX_SMALL_BODY_BYTES = 8 * 1024;
    /** Each chunk or read is a part, whose decoding takes time however small it is. More parts need a token. */
    private static final int MAX_ANONYMOUS_PART_COUNT = 32;

    static final int MAX_LARGE_BODY_COUNT = MemoryBudget.MAX_LARGE_HTTP_BODY_COUNT;
    /** The other permits remain for calls. */
    static final int MAX_LARGE_OPERATOR_BODY_COUNT = MAX_LARGE_BODY_COUNT * 3 / 4;
    /** Further permits that no application's token can take. The budget's slack covers them. */
    static final int RESERVED_OPERATOR_BODY_COUNT = 4;

    private final HttpRouter router;
    private @Nullable String authorization;
    private HttpMethod method = HttpMethod.GET;
    private String uri = "";
    private long bodyBytes;
    private int partCount;
    private int unansweredRequestCount;
    private boolean holdsPermit;
    private boolean holdsOperatorPermit;
    private boolean holdsReservedPermit;

    BodyLimiter(HttpRouter router) {
        this.router = router;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest request) {
            authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
            method = request.method();
            uri = request.uri();
            bodyBytes = 0;
            partCount = 0;
            unansweredRequestCount++;
        }
        if (message instanceof HttpContent content) {
            long previousBytes = bodyBytes;
            bodyBytes += content.content().readableBytes();
            if (previousBytes <= MAX_SMALL_BODY_BYTES
                    && (bodyBytes > MAX_SMALL_BODY_BYTES || ++partCount == MAX_ANONYMOUS_PART_COUNT + 1)) {
                admitBody(content);
            }
            if (previousBytes <= HttpPipeline.MAX_BODY_BYTES
                    && bodyBytes > HttpPipeline.MAX_BODY_BYTES
                    && uri.startsWith(AdminPaths.BACKUP)) {
                admitRestoreBody(content);
            }
        }
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (message instanceof LastHttpContent
                && !(message instanceof HttpResponse response
                        && response.status().equals(HttpResponseStatus.CONTINUE))
                && --unansweredRequestCount == 0) {
            releasePermit();
        }
        var _ = context.write(message, promise);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        releasePermit();
    }

    /** The aggregator ends a request at a failed part, and drops the rest of its body. */
    private void admitBody(HttpContent content) {
        try {
            router.requireAnyToken(authorization);
            if (bodyBytes <= MAX_SMALL_BODY_BYTES) {
                return;
            }
            boolean isCall = RequestClass.isCallUri(uri);
            if (!isCall && !holdsPermit && !holdsReservedPermit && router.admitsOperator(method, uri, authorization)) {
                holdsReservedPermit = router.getReservedBodyPermits().tryAcquire();
            }
            if (holdsReservedPermit) {
                return;
            }
            if (!holdsOperatorPermit && !isCall) {
                acquirePermit(router.getOperatorBodyPermits(), MAX_LARGE_OPERATOR_BODY_COUNT);
                holdsOperatorPermit = true;
            }
            if (!holdsPermit) {
                acquirePermit(router.getLargeBodyPermits(), MAX_LARGE_BODY_COUNT);
                holdsPermit = true;
            }
        } catch (HotshardException refusal) {
            content.setDecoderResult(DecoderResult.failure(refusal));
        }
    }

    /** A permit covers MAX_BODY_BYTES, and only a restore sends more. */
    private void admitRestoreBody(HttpContent content) {
        try {
            router.requireAdminToken(authorization, "a restore");
        } catch (HotshardException refusal) {
            content.setDecoderResult(DecoderResult.failure(refusal));
        }
    }

    private static void acquirePermit(Semaphore permits, int maxCount) {
        if (!permits.tryAcquire()) {
            throw new HotshardException(
                    ErrorCode.OVERLOADED,
                    Outcome.NOT_APPLIED,
                    "the node is handling " + maxCount + " other request bodies of more than " + MAX_SMALL_BODY_BYTES
                            + " bytes");
        }
    }

    private void releasePermit() {
        if (holdsReservedPermit) {
            holdsReservedPermit = false;
            router.getReservedBodyPermits().release();
        }
        if (holdsOperatorPermit) {
            holdsOperatorPermit = false;
            router.getOperatorBodyPermits().release();
        }
        if (holdsPermit) {
            holdsPermit = false;
            router.getLargeBodyPermits().release();
        }
    }
}
