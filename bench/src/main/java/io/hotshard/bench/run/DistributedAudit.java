package io.hotshard.bench.run;

import io.hotshard.api.HotshardException;
import io.hotshard.bench.audit.Audit;
import io.hotshard.bench.audit.AuditAssignment;
import io.hotshard.bench.audit.AuditScope;
import io.hotshard.bench.audit.RetryAudit;
import io.hotshard.bench.generator.GeneratorShare;
import io.hotshard.bench.history.History;
import io.hotshard.bench.history.TicketingCalls;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.measurement.Report.AuditCounts;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.net.Addresses;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The audit of one run by its generators. Each retries a sample of its own writes, sends its calls to their auditors, and
 * checks its share of the events and fans. See journal/design/distributed-audit.md.
 */
final class DistributedAudit {
    private static final Duration AUDIT_TIMEOUT = Duration.ofMinutes(20);

    private final ClusterFile cluster;
    private final Dataset dataset;
    private final GeneratorShare share;
    private final long startWallMs;
    private final PrintStream log;
    private final Violations violations = new Violations();

    DistributedAudit(ClusterFile cluster, RunPlan plan, GeneratorShare share, long startWallMs, PrintStream log) {
        this.cluster = cluster;
        this.dataset = new Dataset(plan);
        this.share = share;
        this.startWallMs = startWallMs;
        this.log = log;
    }

    /** The coordinator's part. It introduces the generators to each other, and adds their findings to violations. */
    static AuditCounts coordinateAudit(List<CoordinatorConnection> generators, Violations violations)
            throws IOException {
        List<String> addresses = new ArrayList<>();
        for (CoordinatorConnection generator : generators) {
            addresses.add("[" + generator.socket.getInetAddress().getHostAddress() + "]:" + generator.input.readInt());
        }
        for (CoordinatorConnection generator : generators) {
            generator.sendJson(addresses);
        }
        AuditCounts counts = AuditCounts.NONE;
        for (CoordinatorConnection generator : generators) {
            int previousTimeoutMs = generator.socket.getSoTimeout();
            generator.socket.setSoTimeout((int) AUDIT_TIMEOUT.toMillis());
            counts = counts.addCounts(generator.receiveJson(AuditCounts.class));
            violations.mergeFrom(generator.input);
            generator.socket.setSoTimeout(previousTimeoutMs);
        }
        return counts;
    }

    /** A generator's part. It closes ownCalls as soon as it has sent them. A step that fails is a violation. */
    void serveCoordinator(CoordinatorConnection coordinator, History ownCalls)
            throws IOException, InterruptedException {
        AuditCounts counts = AuditCounts.NONE;
        try (HistoryExchange exchange =
                new HistoryExchange(coordinator.socket.getLocalAddress(), share.generatorCount(), cluster.token())) {
            coordinator.output.writeInt(exchange.getPort());
            coordinator.output.flush();
            List<InetSocketAddress> addresses = Stream.of(coordinator.receiveJson(String[].class))
                    .map(Addresses::parseAddress)
                    .toList();
            try {
                counts = auditShare(exchange, addresses, ownCalls);
            } catch (IOException | RuntimeException exception) {
                reportFailure(exception);
            }
        }
        coordinator.sendJson(counts);
        violations.writeTo(coordinator.output);
        coordinator.output.flush();
    }

    private AuditCounts auditShare(HistoryExchange exchange, List<InetSocketAddress> addresses, History ownCalls)
            throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        AuditCounts counts = retryWrites(ownCalls);
        logProgress("Retried " + counts.retryCount() + " of " + ownCalls.getCallCount() + " calls", startNs);
        AuditAssignment assignment = new AuditAssignment(dataset, addresses.size());
        try (History auditedCalls = new History()) {
            // This returns only after every generator has finished its retries.
            exchange.exchangeCalls(addresses, assignment, ownCalls, auditedCalls);
            ownCalls.close();
            logProgress("Received " + auditedCalls.getCallCount() + " calls", startNs);
            Audit audit =
                    new Audit(dataset, new AuditScope(assignment, share.generatorIndex()), auditedCalls, violations);
            logProgress("Audited the answers", startNs);
            try (HotshardClient client = HotshardClient.connect(cluster, Benchmark.BULK_OPTIONS)) {
                counts = counts.addCounts(audit.auditCluster(client, startWallMs));
            }
            logProgress("Audited the tables", startNs);
        }
        return counts;
    }

    /** A failure does not stop the exchange, so the answers are audited even if the cluster is down. */
    private AuditCounts retryWrites(History ownCalls) {
        try (HotshardClient client = HotshardClient.connect(cluster, Benchmark.BULK_OPTIONS)) {
            int sampleSize = Math.ceilDiv(dataset.getWorkload().retrySampleSize(), share.generatorCount());
            return RetryAudit.retryWrites(
                    client, new TicketingCalls(dataset, startWallMs, violations), ownCalls, sampleSize, violations);
        } catch (HotshardException exception) {
            reportFailure(exception);
            return AuditCounts.NONE;
        }
    }

    private void reportFailure(Exception exception) {
        exception.printStackTrace(log);
        violations.addViolation(
                Violations.Kind.UNEXPECTED_ERROR,
                "the audit of generatorIndex=" + share.generatorIndex() + " did not finish: " + exception);
    }

    private void logProgress(String event, long startNs) {
        log.printf(
                Locale.ROOT, "%s, %.1f s after the start of the audit%n", event, (System.nanoTime() - startNs) / 1e9);
    }
}
