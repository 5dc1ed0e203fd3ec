package io.hotshard.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the output of a {@link BodyProducer} to a connection, with one chunk in flight. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close or last write means that the connection is gone.
final class BodyStream extends OutputStream {
    private static final Logger LOGGER = LoggerFactory.getLogger(BodyStream.class);
    private static final int CHUNK_BYTES = 128 * 1024;
    private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(5);

    private final ChannelHandlerContext context;

    private BodyStream(ChannelHandlerContext context) {
        this.context = context;
    }

    /** A failure closes the connection without the last chunk, so that the peer sees a truncation. */
    static void startProducer(
            ChannelHandlerContext context, BodyProducer producer, Function<Object, ChannelFuture> lastChunkWriter) {
        Thread.startVirtualThread(() -> {
            try {
                OutputStream body = new BufferedOutputStream(new BodyStream(context), CHUNK_BYTES);
                producer.writeBody(body);
                body.flush();
                context.executor().execute(() -> {
                    var _ = lastChunkWriter.apply(LastHttpContent.EMPTY_LAST_CONTENT);
                });
            } catch (IOException | InterruptedException _) {
                context.close();
            } catch (RuntimeException e) {
                LOGGER.error("cannot stream an HTTP response", e);
                context.close();
            }
        });
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        ChannelFuture write =
                context.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes, offset, length)));
        if (!write.awaitUninterruptibly(WRITE_TIMEOUT.toMillis()) || !write.isSuccess()) {
            throw new IOException("the peer has closed the connection, or does not read", write.cause());
        }
    }
}
