package io.hotshard.client;

import static io.hotshard.client.EchoApplication.ENTRIES;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.EchoApplication.Entry;
import io.hotshard.client.net.FrameDecoder;
import io.hotshard.client.net.FrameEncoder;
import io.hotshard.client.net.Transports;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ReplyFrame;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** A node on a loopback socket that leads two shards. It echoes calls, and exports one row per page. */
@SuppressWarnings("FutureReturnValueIgnored")
final class MockNode implements AutoCloseable {
    static final String TOKEN = "application-token";
    static final String ADMIN_TOKEN = "admin-token";
    static final int ROWS_PER_SHARD = 50;

    final AtomicInteger exportedPageCount = new AtomicInteger();
    final AtomicInteger exportRequestCount = new AtomicInteger();
    final AtomicInteger callFrameCount = new AtomicInteger();
    final AtomicInteger echoedCallCount = new AtomicInteger();
    final AtomicBoolean closeOnNextCall = new AtomicBoolean();

    /** Calls and exports are dropped while this is set. */
    final AtomicBoolean unresponsive = new AtomicBoolean();

    final AtomicInteger droppedFrameCount = new AtomicInteger();
    /** If positive, replies are sent one byte at a time with this interval. */
    final AtomicInteger byteIntervalMs = new AtomicInteger();

    private final EventLoopGroup group = Transports.createEventLoopGroup(1, "mock-node");
    private final String address;

    /** Listens with TLS unless tlsContext is null. */
    MockNode(SslContext tlsContext) {
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(group)
                .channel(Transports.getServerChannelType())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tlsContext != null) {
                            channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()));
                        }
                        channel.pipeline()
                                .addLast(
                                        new FrameDecoder(Frames.MAX_CLIENT_FRAME_BYTES),
                                        FrameEncoder.INSTANCE,
                                        new Session());
                    }
                });
        address = "127.0.0.1:" + bindFreePort(bootstrap);
    }

    /** Returns the account that holds the rows of shardId. Its hash lies in that shard's range. */
    static long getAccountId(int shardId) {
        return EchoApplication.ACCOUNT.getPartitionId(shardId == 0 ? Long.MIN_VALUE / 2 : Long.MAX_VALUE / 2);
    }

    ClusterFile createClusterFile(String token, String adminToken, String caCertificate) {
        return new ClusterFile(
                token, adminToken, caCertificate, List.of(new ClusterFile.Node(0, address, "unused", null, null)));
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    /** Stays below the ephemeral range. */
    private static int bindFreePort(ServerBootstrap bootstrap) {
        for (int attempt = 0; attempt < 100; attempt++) {
            int port = ThreadLocalRandom.current().nextInt(10_000, 20_000);
            if (bootstrap.bind(NetUtil.LOCALHOST4, port).awaitUninterruptibly().isSuccess()) {
                return port;
            }
        }
        throw new IllegalStateException("no free port in 100 attempts");
    }

    private final class Session extends SimpleChannelInboundHandler<byte[]> {
        private String token;

        @Override
        protected void channelRead0(ChannelHandlerContext context, byte[] frame) {
            FrameType type = Frames.getType(frame);
            if (type == FrameType.HELLO) {
                token = Hello.decodeFrame(frame).token();
                context.write(answerHello());
            } else if (unresponsive.get()) {
                droppedFrameCount.incrementAndGet();
            } else if (type == FrameType.EXPORT) {
                CallError denial =
                        new CallError(ErrorCode.PERMISSION_DENIED, Outcome.NOT_APPLIED, "not the admin token");
                context.write(token.equals(ADMIN_TOKEN) ? exportPage(frame) : ReplyFrame.refuseFrame(frame, denial));
            } else if (closeOnNextCall.getAndSet(false)) {
                context.close();
            } else if (byteIntervalMs.get() > 0) {
                // The bytes of a second answer would be interleaved with the first.
                if (type == FrameType.CALLS && callFrameCount.get() == 0) {
                    writeSlowly(context, echoCalls(frame));
                } else if (type == FrameType.CALLS) {
                    echoCalls(frame);
                }
            } else {
                context.write(echoCalls(frame));
            }
        }

        private void writeSlowly(ChannelHandlerContext context, byte[] frame) {
            ByteBuf bytes = Unpooled.buffer().writeIntLE(frame.length).writeBytes(frame);
            ChannelHandlerContext socket = context.pipeline().context(FrameEncoder.class);
            for (long index = 0; bytes.isReadable(); index++) {
                ByteBuf nextByte = Unpooled.buffer(1).writeByte(bytes.readByte());
                context.executor()
                        .schedule(
                                () -> socket.writeAndFlush(nextByte),
                                index * byteIntervalMs.get(),
                                TimeUnit.MILLISECONDS);
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            context.flush();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private byte[] answerHello() {
            if (token.equals(TOKEN) || token.equals(ADMIN_TOKEN)) {
                return new Directory(1, List.of(address), List.of(List.of(0), List.of(0)), RangeMap.divideEqually(2))
                        .encodeFrame();
            }
            ByteWriter writer = new ByteWriter();
            Frames.writeHeader(writer, FrameType.CONNECTION_ERROR, Frames.NO_SHARD);
            new CallError(ErrorCode.UNAUTHENTICATED, Outcome.NOT_APPLIED, "unknown token").encode(writer);
            return writer.toByteArray();
        }

        private byte[] echoCalls(byte[] frame) {
            callFrameCount.incrementAndGet();
            ByteWriter writer = new ByteWriter();
            ReplyFrame.writeHeader(writer, Frames.getShardId(frame));
            for (CallFrame calls = new CallFrame(frame); calls.hasNextCall(); ) {
                calls.readNextCall();
                if (calls.getFunctionId() == CallFrame.PROBE_FUNCTION_ID) {
                    return ReplyFrame.refuseFrame(
                            frame, new CallError(ErrorCode.UNKNOWN_FUNCTION, Outcome.NOT_APPLIED, ""));
                }
                echoedCallCount.incrementAndGet();
                byte[] reply = EchoApplication.encodeReply(EchoApplication.decodeMessage(calls));
                ReplyFrame.writeReply(writer, calls.getCallId(), reply, reply.length);
            }
            return writer.toByteArray();
        }

        private byte[] exportPage(byte[] frame) {
            if (!token.equals(ADMIN_TOKEN)) {
                return ReplyFrame.refuseFrame(
                        frame, new CallError(ErrorCode.PERMISSION_DENIED, Outcome.NOT_APPLIED, ""));
            }
            exportRequestCount.incrementAndGet();
            ExportFrame request = ExportFrame.decodeFrame(frame);
            int shardId = Frames.getShardId(frame);
            long partitionHash = EchoApplication.ACCOUNT.hashPartition(getAccountId(shardId));
            boolean isSelected = request.selectedHashes().length == 0
                    || Arrays.binarySearch(request.selectedHashes(), partitionHash) >= 0;
            if (!isSelected || partitionHash < request.partitionHash() || partitionHash > request.lastHash()) {
                byte[] emptyLastPage = {ReplyFrame.RESULT, 0, 0};
                return EchoApplication.encodeReplyFrame(shardId, request.callId(), emptyLastPage);
            }
            exportedPageCount.incrementAndGet();
            Entry row = new Entry(getAccountId(shardId), Math.max(0, request.firstKey()), "text");
            ByteWriter value = new ByteWriter();
            ENTRIES.getRowCodec().encodeValue(row, value);
            ByteWriter reply = new ByteWriter();
            reply.writeByte(ReplyFrame.RESULT);
            writeKey(reply, row.accountId(), row.entryId());
            reply.writeSizedBytes(value.toByteArray());
            reply.writeBoolean(false);
            if (row.entryId() + 1 < ROWS_PER_SHARD) {
                writeKey(reply, row.accountId(), row.entryId() + 1);
            } else {
                reply.writeBoolean(false);
            }
            return EchoApplication.encodeReplyFrame(shardId, request.callId(), reply.toByteArray());
        }

        private static void writeKey(ByteWriter writer, long accountId, long entryId) {
            writer.writeBoolean(true);
            writer.writeLong(EchoApplication.ACCOUNT.hashPartition(accountId));
            writer.writeLong(entryId);
            writer.writeLong(0);
        }
    }
}
