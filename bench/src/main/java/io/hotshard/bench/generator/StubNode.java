package io.hotshard.bench.generator;

import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.client.ClusterFile;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.ticketing.Availability;
import io.hotshard.ticketing.Balance;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.FanOrder;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.HeldSeats;
import io.hotshard.ticketing.HoldRequest;
import io.hotshard.ticketing.ListOrdersRequest;
import io.hotshard.ticketing.Order;
import io.hotshard.ticketing.OrderPage;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.Purchase;
import io.hotshard.ticketing.Refund;
import io.hotshard.ticketing.Rejection;
import io.hotshard.ticketing.SeatMap;
import io.hotshard.ticketing.SeatMapRequest;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.TicketingApplication;
import io.hotshard.ticketing.WalletRequest;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stateless node on a loopback port that answers every call with a well-formed result. The generator warms up
 * against it. It uses blocking sockets, so that it adds nothing to the type profiles of the client's Netty code.
 */
final class StubNode implements AutoCloseable {
    private static final Catalog CATALOG = new Catalog(new TicketingApplication());
    private static final int[] FIRST_SEAT = {0};
    private static final byte[] EMPTY_BITMAP = new byte[128];

    private final Dataset dataset;
    private final ServerSocket listener;
    private final String address;
    private final @Nullable StubHttpServer httpServer;

    StubNode(Dataset dataset) throws IOException {
        this.dataset = dataset;
        listener = new ServerSocket(0, 1024, InetAddress.ofLiteral("127.0.0.1"));
        address = "127.0.0.1:" + listener.getLocalPort();
        Thread.ofVirtual().start(this::acceptConnections);
        httpServer =
                dataset.getWorkload().client().hotCallsUseHttp() ? new StubHttpServer(getClusterFile(), CATALOG) : null;
    }

    ClusterFile getClusterFile() {
        String httpUrl = httpServer == null ? "unused" : httpServer.getUrl();
        return new ClusterFile("stub", null, null, List.of(new ClusterFile.Node(0, address, httpUrl, null, null)));
    }

    @Override
    public void close() throws IOException {
        if (httpServer != null) {
            httpServer.close();
        }
        listener.close();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket socket = listener.accept();
                Thread.ofVirtual().start(() -> serveConnection(socket));
            }
        } catch (IOException _) {
            // The listener was closed.
        }
    }

    private void serveConnection(Socket socket) {
        // Two shards, so that the client's routing is exercised.
        Directory directory =
                new Directory(1, List.of(address), List.of(List.of(0), List.of(0)), RangeMap.divideEqually(2));
        try (socket) {
            socket.setTcpNoDelay(true);
            DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            ByteWriter output = new ByteWriter();
            while (true) {
                byte[] frame =
                        new byte[Math.clamp(Integer.reverseBytes(input.readInt()), 0, Frames.MAX_CLIENT_FRAME_BYTES)];
                input.readFully(frame);
                output.clear();
                output.writeInt(0);
                if (Frames.getType(frame) == FrameType.CALLS) {
                    answerCalls(frame, output);
                } else {
                    output.writeBytes(directory.encodeFrame());
                }
                output.setInt(0, output.getLength() - Integer.BYTES);
                socket.getOutputStream().write(output.getArray(), 0, output.getLength());
            }
        } catch (IOException _) {
            // The client closed the connection.
        }
    }

    private void answerCalls(byte[] frame, ByteWriter output) {
        ReplyFrame.writeHeader(output, Frames.getShardId(frame));
        ByteWriter reply = new ByteWriter();
        for (CallFrame calls = new CallFrame(frame); calls.hasNextCall(); ) {
            calls.readNextCall();
            reply.clear();
            reply.writeByte(ReplyFrame.RESULT);
            TransactionFunction<?, ?> function = CATALOG.findFunction(calls.getFunctionId());
            if (function != null) {
                encodeResult(function, calls, reply);
            }
            ReplyFrame.writeReply(output, calls.getCallId(), reply.getArray(), reply.getLength());
        }
    }

    @SuppressWarnings("unchecked") // createResult returns each function's own value type.
    private <V extends Record> void encodeResult(TransactionFunction<?, V> function, CallFrame call, ByteWriter reply) {
        Record arguments = function.getArgumentCodec()
                .decode(new ByteReader(call.getArray(), call.getArgumentOffset(), call.getArgumentLength()));
        function.getResultCodec().encode((Result<V>) createResult(function, arguments, call.getRequestIdLow()), reply);
    }

    /** The result depends only on the request, so that a duplicate gets the same one. */
    private Result<?> createResult(TransactionFunction<?, ?> function, Record arguments, long id) {
        return switch (arguments) {
            case SeatRequest request -> createSeatResult(request, function == Functions.HOLD_SEATS, id);
            case HoldRequest _ when function == Functions.CHECKOUT_HOLD -> Result.ok(new Purchase(id, FIRST_SEAT, 1));
            case OrderRequest request ->
                Result.ok(
                        function == Functions.REFUND_ORDER
                                ? new Refund(1)
                                : new Order(request.eventId(), request.orderId(), 0, 0, FIRST_SEAT, 1, false));
            case DepositRequest _, WalletRequest _ -> Result.ok(new Balance(1));
            case EventRequest request ->
                Result.ok(new Availability(dataset.getSeatCount(dataset.findEventIndex(request.eventId())), 0, 0, 0));
            case SeatMapRequest _ -> Result.ok(new SeatMap(0, 1, EMPTY_BITMAP, EMPTY_BITMAP, null));
            case ListOrdersRequest request ->
                Result.ok(new OrderPage(List.of(new FanOrder(request.fanId(), 0, 0, FIRST_SEAT, 1)), null));
            default -> Result.ok(new Empty());
        };
    }

    private Result<?> createSeatResult(SeatRequest request, boolean isHold, long id) {
        int[] namedSeats = request.seats();
        // Traffic with named seats and no refunds is nearly all rejections, and its history would otherwise be large.
        int outcome = Math.floorMod(id, dataset.getWorkload().hot().canFreeSeats() || namedSeats == null ? 4 : 64);
        if (outcome >= 2) {
            return Result.reject(
                    outcome == 2
                            ? Rejection.INSUFFICIENT_FUNDS
                            : namedSeats == null ? Rejection.SOLD_OUT : Rejection.SEAT_UNAVAILABLE);
        }
        int[] seats = namedSeats != null
                ? namedSeats
                : IntStream.range(0, Objects.requireNonNull(request.quantity())).toArray();
        return Result.ok(isHold ? new HeldSeats(id, seats, 0) : new Purchase(id, seats, 1));
    }
}
