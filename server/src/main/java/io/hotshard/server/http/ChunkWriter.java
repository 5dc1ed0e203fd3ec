package io.hotshard.server.http;

import io.hotshard.api.codec.ByteWriter;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Writes the parts of a response's body as they complete. Those of one pass of the event loop share a packet. */
@SuppressWarnings("FutureReturnValueIgnored") // No part fails, and after a failed write the last one fails too.
final class ChunkWriter {
    private final ChannelHandlerContext context;
    private final Consumer<LastHttpContent> lastChunkWriter;
    private final ByteWriter chunk = new ByteWriter();
    private int remainingPartCount;

    private ChunkWriter(ChannelHandlerContext context, int partCount, Consumer<LastHttpContent> lastChunkWriter) {
        this.context = context;
        this.remainingPartCount = partCount;
        this.lastChunkWriter = lastChunkWriter;
    }

    /** Neither parts nor any part is empty. */
    static void writeParts(
            ChannelHandlerContext context,
            List<CompletableFuture<byte[]>> parts,
            Consumer<LastHttpContent> lastChunkWriter) {
        ChunkWriter writer = new ChunkWriter(context, parts.size(), lastChunkWriter);
        parts.forEach(part -> part.thenAccept(writer::addPart));
    }

    private void addPart(byte[] part) {
        if (!context.executor().inEventLoop()) {
            context.executor().execute(() -> addPart(part));
            return;
        }
        if (chunk.getLength() == 0) {
            context.executor().execute(this::writeChunk);
        }
        chunk.writeBytes(part);
        remainingPartCount--;
    }

    private void writeChunk() {
        byte[] bytes = chunk.toByteArray();
        chunk.clear();
        if (remainingPartCount > 0) {
            context.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes)));
        } else {
            lastChunkWriter.accept(new DefaultLastHttpContent(Unpooled.wrappedBuffer(bytes)));
        }
    }
}
