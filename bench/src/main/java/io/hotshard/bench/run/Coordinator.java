package io.hotshard.bench.run;

import io.hotshard.bench.generator.Generator;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.measurement.Report;
import io.hotshard.bench.workload.RunPlan;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The generator processes that have joined a benchmark. Their indexes follow the order in which they connected. */
public final class Coordinator implements Closeable {
    static final Duration JOIN_TIMEOUT = Duration.ofMinutes(10);

    private final List<CoordinatorConnection> connections = new ArrayList<>();

    /** Listens on address until generatorCount processes that have token have connected. */
    public Coordinator(InetSocketAddress address, int generatorCount, String token, PrintStream log)
            throws IOException {
        try (ServerSocket listener = new ServerSocket()) {
            listener.bind(new InetSocketAddress(address.getHostString(), address.getPort()), generatorCount);
            listener.setSoTimeout((int) JOIN_TIMEOUT.toMillis());
            log.println("Waiting for " + generatorCount + " generators on " + listener.getLocalSocketAddress());
            while (connections.size() < generatorCount) {
                Socket socket = listener.accept();
                try {
                    connections.add(new CoordinatorConnection(socket, token, CoordinatorConnection.Role.COORDINATOR));
                } catch (IOException exception) {
                    log.println("Refused a connection: " + exception);
                }
            }
        } catch (SocketTimeoutException exception) {
            int joinedCount = connections.size();
            close();
            throw new IOException(
                    "only " + joinedCount + " of " + generatorCount + " generators joined within " + JOIN_TIMEOUT,
                    exception);
        }
    }

    List<Generator> sendPlan(RunPlan plan) throws IOException {
        List<Generator> generators = new ArrayList<>();
        for (CoordinatorConnection connection : connections) {
            generators.add(new RemoteGenerator(connection, plan, generators.size(), connections.size()));
        }
        return generators;
    }

    /** Has the generators audit the run that they have just finished. */
    Report.AuditCounts auditRun(Violations violations) throws IOException {
        return DistributedAudit.coordinateAudit(connections, violations);
    }

    /** Tells the generators to exit. */
    @Override
    public void close() throws IOException {
        for (CoordinatorConnection connection : connections) {
            try (connection) {
                connection.sendBoolean(false);
            }
        }
    }
}
