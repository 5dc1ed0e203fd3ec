package io.hotshard.server.http;

import io.hotshard.server.net.UnsentByteLimit;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes the parts of a response's body in the order in which they complete. To share a packet with the remaining
 * ones, a part waits for as long as it took to complete, up to MAX_DELAY_NS. See journal/design/http-batches.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // No part fails, and after a failed write the last one fails too.
final class ChunkWriter {
    /** On small machines, a call that borrows rows ends up to this long after one that does not. */
    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final ChannelHandlerContext context;
    private final UnsentByteLimit.Account account;
    private final long startNs;
    private final Function<LastHttpContent, ChannelFuture> lastChunkWriter;
    private final List<byte[]> chunk = new ArrayList<>();
    private int remainingPartCount;
    private @Nullable Future<?> writeTimer;

    private ChunkWriter(
            ChannelHandlerContext context,
            UnsentByteLimit.Account account,
            int partCount,
            Function<LastHttpContent, ChannelFuture> lastChunkWriter) {
        this.context = context;
        this.account = account;
        this.startNs = context.executor().ticker().nanoTime();
        this.remainingPartCount = partCount;
        this.lastChunkWriter = lastChunkWriter;
    }

    /** parts are the lines of a {@link CallBatch}, of which there is at least one. */
    static void writeParts(
            ChannelHandlerContext context,
            UnsentByteLimit.Account account,
            List<CompletableFuture<byte[]>> parts,
            Function<LastHttpContent, ChannelFuture> lastChunkWriter) {
        ChunkWriter writer = new ChunkWriter(context, account, parts.size(), lastChunkWriter);
        for (int index = 0; index < parts.size(); index++) {
            int partIndex = index;
            parts.get(index).thenAccept(part -> writer.addPart(partIndex, part));
        }
    }

    private void addPart(int index, byte[] part) {
        if (!context.executor().inEventLoop()) {
            context.executor().execute(() -> addPart(index, part));
            return;
        }
        byte[] line = HttpMemory.canHoldResult(part.length, account)
                ? part
                : CallBatch.formatLine(index, HttpMemory.createDroppedResultResponse());
        account.addBytes(line.length);
        chunk.add(line);
        if (--remainingPartCount == 0) {
            writeChunk();
        } else if (writeTimer == null) {
            long delayNs = Math.min(MAX_DELAY_NS, context.executor().ticker().nanoTime() - startNs);
            writeTimer = context.executor().schedule(this::writeChunk, delayNs, TimeUnit.NANOSECONDS);
        }
    }

    private void writeChunk() {
        if (writeTimer != null) {
            writeTimer.cancel(false);
            writeTimer = null;
        }
        ByteBuf bytes = Unpooled.wrappedBuffer(chunk.toArray(byte[][]::new));
        int byteCount = bytes.readableBytes();
        chunk.clear();
        ChannelFuture write = remainingPartCount > 0
                ? context.writeAndFlush(new DefaultHttpContent(bytes))
                : lastChunkWriter.apply(new DefaultLastHttpContent(bytes));
        account.releaseAfterWrite(write, byteCount);
    }
}
