package io.hotshard.bench.run;

import io.hotshard.bench.generator.GeneratorShare;
import io.hotshard.bench.generator.LocalGenerator;
import io.hotshard.bench.generator.RunClock;
import io.hotshard.bench.generator.RunResult;
import io.hotshard.bench.history.History;
import io.hotshard.bench.measurement.FaultPeriod;
import io.hotshard.bench.measurement.Tally;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.client.ClusterFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;

/** A generator process: it sends its share of each run that its coordinator plans, and returns what it observed. */
public final class GeneratorAgent {

    private final ClusterFile cluster;
    private final int requestedThreadCount;
    private final PrintStream log;
    private final Tally total = Tally.createPeriodTally();
    private boolean isWarm;

    public GeneratorAgent(ClusterFile cluster, int requestedThreadCount, PrintStream log) {
        this.cluster = cluster;
        this.requestedThreadCount = requestedThreadCount;
        this.log = log;
    }

    /** Serves runs until the coordinator has no more. The coordinator can start after this process. */
    public void serveCoordinator(InetSocketAddress address) throws IOException, InterruptedException {
        try (CoordinatorConnection connection = new CoordinatorConnection(
                CoordinatorConnection.connectSocket(address),
                cluster.token(),
                CoordinatorConnection.Role.PARTICIPANT)) {
            while (connection.input.readBoolean()) {
                serveRun(connection);
            }
        } catch (EOFException exception) {
            throw new IOException("the coordinator at " + address + " closed the connection", exception);
        }
    }

    /** Returns the sum of all calls that this process has sent. */
    public Tally getTotal() {
        return total;
    }

    private void serveRun(CoordinatorConnection connection) throws IOException, InterruptedException {
        RunPlan plan = connection.receiveJson(RunPlan.class);
        GeneratorShare share = GeneratorShare.createShare(
                plan.workload(), connection.input.readInt(), connection.input.readInt(), requestedThreadCount);
        log.println("Running " + plan.workload().name() + " as " + share);
        if (!isWarm) {
            LocalGenerator.warmUp(plan, share);
            isWarm = true;
        }
        try (LocalGenerator generator = new LocalGenerator(cluster, plan, share);
                RunResult result = new RunResult(plan.workload());
                History ownCalls = new History()) {
            connection.sendBoolean(true);
            generator.startRun(receiveClock(connection));
            Thread receiver = Thread.ofPlatform()
                    .name("fault-receiver")
                    .daemon()
                    .start(() -> receiveFaultPeriods(connection, generator));
            for (int second = 0; second < plan.workload().getDurationSeconds(); second++) {
                Tally window = Tally.createPeriodTally();
                generator.collectWindow(second, window);
                window.writeTo(connection.output);
                connection.output.flush();
            }
            generator.collectResult(result);
            total.mergeFrom(result.measurements.mergeWindows());
            if (plan.workload().distributedAudit()) {
                ownCalls.transferFrom(result.history);
            }
            result.writeTo(connection.output);
            connection.output.flush();
            receiver.join();
            if (plan.workload().distributedAudit()) {
                new DistributedAudit(cluster, plan, share, result.startWallMs, log)
                        .serveCoordinator(connection, ownCalls);
            }
        }
    }

    private void receiveFaultPeriods(CoordinatorConnection connection, LocalGenerator generator) {
        try {
            while (connection.input.readBoolean()) {
                generator.setFaultPeriod(FaultPeriod.readFrom(connection.input));
            }
        } catch (IOException exception) {
            log.println("The coordinator's connection failed: " + exception);
        }
    }

    private static RunClock receiveClock(CoordinatorConnection connection) throws IOException {
        long coordinatorNowUs = connection.input.readLong();
        long startNanoTime = System.nanoTime() - coordinatorNowUs * 1_000;
        connection.sendBoolean(true);
        long roundTripUs = connection.input.readLong();
        return new RunClock(startNanoTime, connection.input.readLong(), roundTripUs);
    }
}
