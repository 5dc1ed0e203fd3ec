package io.hotshard.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpContentException;
import org.jspecify.annotations.Nullable;

/**
 * Collects bodies. Netty's aggregator writes its own responses, which would overtake those of earlier pipelined
 * requests, so this one passes them on as messages for {@link HttpConnectionHandler} to answer in order.
 */
final class RequestAggregator extends HttpObjectAggregator {
    /** The peer waits for 100 Continue before it sends the body of the next request. */
    enum Expectation {
        CONTINUE
    }

    private final String uriPrefix;

    /** It passes on the requests whose URI does not start with uriPrefix. */
    RequestAggregator(String uriPrefix, int maxBodyBytes) {
        super(maxBodyBytes);
        this.uriPrefix = uriPrefix;
    }

    @Override
    protected boolean isStartMessage(HttpObject message) {
        return message instanceof HttpRequest request && request.uri().startsWith(uriPrefix);
    }

    @Override
    protected @Nullable Object newContinueResponse(HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
        if (HttpUtil.is100ContinueExpected(start) && !isContentLengthInvalid(start, maxContentLength)) {
            ctx().fireChannelRead(Expectation.CONTINUE);
        }
        return null;
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
        HttpRequest head = (HttpRequest) oversized;
        FullHttpRequest failedRequest = new DefaultFullHttpRequest(head.protocolVersion(), head.method(), head.uri());
        failedRequest.headers().set(head.headers());
        failedRequest.setDecoderResult(DecoderResult.failure(new TooLongHttpContentException(
                "the request body exceeds the limit of " + maxContentLength() + " bytes")));
        context.fireChannelRead(failedRequest);
    }
}
