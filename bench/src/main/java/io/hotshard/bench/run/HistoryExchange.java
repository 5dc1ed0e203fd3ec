package io.hotshard.bench.run;

import io.hotshard.bench.audit.AuditAssignment;
import io.hotshard.bench.audit.CallRouter;
import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.History;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One generator's end of the exchange in which all generators send each of their calls to its auditors. */
final class HistoryExchange implements Closeable {
    /** Exceeds the time that another generator can spend on its retries. */
    private static final Duration PEER_TIMEOUT = Duration.ofMinutes(4);

    private final ServerSocket listener;
    private final String token;
    private final Queue<Closeable> sockets = new ConcurrentLinkedQueue<>();

    /** Listens on a free port of localAddress for generatorCount processes that have token. */
    HistoryExchange(InetAddress localAddress, int generatorCount, String token) throws IOException {
        this.token = token;
        listener = new ServerSocket(0, generatorCount, localAddress);
        listener.setSoTimeout((int) PEER_TIMEOUT.toMillis());
    }

    int getPort() {
        return listener.getLocalPort();
    }

    /** Sends ownCalls to the auditors at addresses, this one included, and adds the calls of all generators to auditedCalls. */
    void exchangeCalls(
            List<InetSocketAddress> addresses, AuditAssignment assignment, History ownCalls, History auditedCalls)
            throws IOException, InterruptedException {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            CompletionService<@Nullable Void> tasks = new ExecutorCompletionService<>(executor);
            var _ = tasks.submit(() -> sendCalls(addresses, new CallRouter(assignment, ownCalls), ownCalls));
            for (int index = 0; index < addresses.size(); index++) {
                var _ = tasks.submit(() -> receiveCalls(auditedCalls));
            }
            try {
                for (int remaining = addresses.size() + 1; remaining > 0; remaining--) {
                    tasks.take().get();
                }
            } catch (ExecutionException exception) {
                throw new IOException("the exchange of calls failed: " + exception.getCause(), exception);
            } finally {
                // After a failure, this ends the other tasks, and those of the other generators.
                close();
            }
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Closeable socket : sockets) {
            socket.close();
        }
    }

    private @Nullable Void sendCalls(List<InetSocketAddress> addresses, CallRouter router, History calls)
            throws IOException {
        List<CoordinatorConnection> connections = new ArrayList<>();
        List<History> batches =
                Stream.generate(History::new).limit(addresses.size()).toList();
        try {
            for (InetSocketAddress address : addresses) {
                connections.add(openConnection(
                        new Socket(address.getHostString(), address.getPort()),
                        CoordinatorConnection.Role.PARTICIPANT));
            }
            for (PrimitiveIterator.OfInt indexes = calls.streamCallIndexes().iterator(); indexes.hasNext(); ) {
                CallRecord call = calls.getCall(indexes.nextInt());
                BitSet auditors = router.selectAuditors(call);
                for (int index = auditors.nextSetBit(0); index >= 0; index = auditors.nextSetBit(index + 1)) {
                    batches.get(index).appendCall(call);
                    if (batches.get(index).needsChunk()) {
                        sendBatch(batches.get(index), connections.get(index));
                    }
                }
            }
            for (int index = 0; index < addresses.size(); index++) {
                sendBatch(batches.get(index), connections.get(index));
                connections.get(index).sendBoolean(false);
            }
        } finally {
            batches.forEach(History::close);
        }
        return null;
    }

    private static void sendBatch(History batch, CoordinatorConnection connection) throws IOException {
        connection.output.writeBoolean(true);
        batch.drainTo(connection.output);
    }

    private @Nullable Void receiveCalls(History auditedCalls) throws IOException {
        CoordinatorConnection connection = openConnection(listener.accept(), CoordinatorConnection.Role.COORDINATOR);
        try (History calls = new History()) {
            while (connection.input.readBoolean()) {
                calls.mergeFrom(connection.input);
            }
            synchronized (this) {
                auditedCalls.transferFrom(calls);
            }
        }
        return null;
    }

    private CoordinatorConnection openConnection(Socket socket, CoordinatorConnection.Role role) throws IOException {
        sockets.add(socket);
        return new CoordinatorConnection(socket, token, role);
    }
}
