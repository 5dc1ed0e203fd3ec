package io.hotshard.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Fails the requests that Netty's decoder accepts although RFC 9112 (2.3, 3.2 and 6.1) does not. */
final class RequestValidator extends ChannelInboundHandlerAdapter {
    /** RFC 3986's host and port. java.net.URI would refuse valid names, such as those with an underscore. */
    private static final Pattern HOST_AND_PORT = Pattern.compile("(\\[[\\w.~%:-]+]|[\\w.~%!$&'()*+,;=-]*)(:\\d*)?");
    /** A recipient must ignore the empty elements of a list (RFC 9110, 5.6.1.2). */
    private static final Pattern ONLY_CHUNKED = Pattern.compile("(?i)[, \\t]*chunked[, \\t]*");

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest request && request.decoderResult().isSuccess()) {
            String problem = findProblem(request);
            if (problem != null) {
                request.setDecoderResult(DecoderResult.failure(new IllegalArgumentException(problem)));
            }
        }
        context.fireChannelRead(message);
    }

    private static @Nullable String findProblem(HttpRequest request) {
        HttpVersion version = request.protocolVersion();
        if (version.majorVersion() != 1) {
            return "version=" + version + " is not supported; use HTTP/1.1";
        }
        List<String> hosts = request.headers().getAll(HttpHeaderNames.HOST);
        if (hosts.size() > 1 || (hosts.isEmpty() && version.minorVersion() > 0)) {
            return "it has " + hosts.size() + " Host headers instead of one";
        }
        if (!hosts.isEmpty() && !HOST_AND_PORT.matcher(hosts.getFirst()).matches()) {
            return "Host=" + hosts.getFirst() + " is not of the form HOST[:PORT]";
        }
        List<String> codings = request.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING);
        if (!codings.isEmpty()
                && !ONLY_CHUNKED.matcher(String.join(",", codings)).matches()) {
            return "Transfer-Encoding=" + codings + " is not supported; use chunked";
        }
        return null;
    }
}
