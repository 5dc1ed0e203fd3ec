package io.hotshard.server.http;

import io.hotshard.server.net.ChannelCloser;
import io.hotshard.server.net.UnsentByteLimit;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import java.util.function.Function;

/**
 * Writes one of {@link SharedBodies} a slice at a time, because a socket copies whatever is written to it. lastPartWriter is
 * called once, also after a failed write.
 */
@SuppressWarnings("ArrayRecordComponent") // body is immutable, and writers are not compared.
record SharedBodyWriter(
        ChannelHandlerContext context,
        UnsentByteLimit.Account account,
        SharedBodies bodies,
        byte[] body,
        Function<Object, ChannelFuture> lastPartWriter) {
    /** The connection limit bounds the sum of the unsent slices, and of the bodies that are no larger. */
    static final int SLICE_BYTES = 8 * 1024;

    void startWriting() {
        bodies.addReader(body, context.channel());
        writeSlice(0);
    }

    private void writeSlice(int offset) {
        int byteCount = Math.min(SLICE_BYTES, body.length - offset);
        ChannelFuture write;
        account.addBytes(byteCount);
        if (offset + byteCount == body.length || !context.channel().isActive()) {
            bodies.removeReader(body, context.channel());
            write = lastPartWriter.apply(new DefaultLastHttpContent(Unpooled.copiedBuffer(body, offset, byteCount)));
        } else {
            write = context.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(body, offset, byteCount)));
            var _ = write.addListener(result -> {
                if (!result.isSuccess()) {
                    ChannelCloser.abortChannel(context.channel());
                }
                context.executor().execute(() -> writeSlice(offset + byteCount));
            });
        }
        account.releaseAfterWrite(write, byteCount);
    }
}
