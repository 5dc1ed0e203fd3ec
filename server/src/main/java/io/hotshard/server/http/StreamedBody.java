package io.hotshard.server.http;

import io.hotshard.server.net.UnsentByteLimit;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import java.util.function.Function;

/** A response's body that need not end. */
interface StreamedBody {
    /** Runs once on the connection's loop, after the headers. account is for the bytes that the socket has yet to take. */
    void startBody(
            ChannelHandlerContext context,
            UnsentByteLimit.Account account,
            Function<Object, ChannelFuture> lastChunkWriter);
}
