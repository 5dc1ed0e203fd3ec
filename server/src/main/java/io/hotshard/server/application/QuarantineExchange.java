package io.hotshard.server.application;

import static io.hotshard.server.application.QuarantineFile.MAPPER;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.Quarantines.Report;
import io.hotshard.server.http.Access;
import io.hotshard.server.http.ApiRequest;
import io.hotshard.server.http.ApiResponse;
import io.hotshard.server.http.HttpRouter;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares a node's {@link Quarantines} with its peers, and stores them. It sends over HTTP from its own threads, because
 * the blocked event loop can be the one that owns the peer connections and the directory's replica.
 *
 * <p>A suspicion must arrive before the peers elect a new leader. The periodic reports keep the connections open for
 * that, renew suspicions, and update a node that was down.
 */
public final class QuarantineExchange implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(QuarantineExchange.class);
    private static final String PATH = "/v1/admin/application/quarantines";
    private static final long REPORT_INTERVAL_MS = 1000;
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);

    private final int nodeId;
    private final QuarantineFile file;
    private final NodeHttpClient http;
    private final Quarantines quarantines;
    private final Semaphore changes = new Semaphore(0);
    /** The peers with a request in flight. One at a time keeps each peer's reports in order. */
    private final Set<Integer> busyPeerIds = ConcurrentHashMap.newKeySet();

    /** Guarded by this. */
    private List<Quarantine> storedQuarantines;

    private volatile boolean closed;

    /** Applies the quarantines that filePath stores to all applications of this process. */
    public QuarantineExchange(Path filePath, ClusterFile cluster, int nodeId) throws IOException {
        this.nodeId = nodeId;
        this.file = new QuarantineFile(filePath);
        this.http = new NodeHttpClient(cluster, Objects.requireNonNull(cluster.adminToken()), PEER_TIMEOUT);
        this.quarantines = new Quarantines(nodeId, System::nanoTime, changes::release);
        this.storedQuarantines = file.readQuarantines();
        storedQuarantines.forEach(quarantines::addQuarantine);
        Watchdog.setQuarantines(quarantines);
    }

    public void addRoutes(HttpRouter router) {
        router.addRoute(HttpMethod.POST, PATH, Access.ADMIN, this::receiveReport);
    }

    /** Sends nothing while catalog is that of the bundled application, which has no guard. */
    public void startReporting(Supplier<ClusterState> clusterState, Supplier<Catalog> catalog) {
        Thread.ofPlatform().name("quarantine-exchange").daemon().start(() -> runRounds(clusterState, catalog));
    }

    @Override
    public synchronized void close() {
        closed = true;
        Watchdog.setQuarantines(null);
        changes.release();
    }

    private void runRounds(Supplier<ClusterState> clusterState, Supplier<Catalog> catalog) {
        try {
            warmUpSuspicion();
            while (!closed) {
                quarantines.refreshRefusals();
                if (catalog.get().getMonitor() instanceof ExecutionGuard) {
                    selectPeers(clusterState.get()).forEach(this::startExchange);
                }
                storeQuarantines();
                if (changes.tryAcquire(REPORT_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
                    changes.drainPermits();
                }
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("the exchange of quarantines failed", e);
        }
    }

    /** Loads and links the code for a suspicion, which would otherwise delay the first one. */
    private void warmUpSuspicion() throws IOException {
        Quarantines scratch = new Quarantines(nodeId, System::nanoTime, () -> {});
        scratch.setLocalSuspects(new HashSet<>(List.of(new EntryPoint(0, "", Phase.BODY))));
        scratch.mergeReport(MAPPER.readValue(MAPPER.writeValueAsBytes(scratch.createReport()), Report.class));
    }

    /** Returns the nodes that can succeed this one as a leader, and a random one to which quarantines spread. */
    private List<NodeRecord> selectPeers(ClusterState state) {
        Set<Integer> peerIds = new HashSet<>();
        state.getShardsOnNode(nodeId)
                .forEach(shard -> peerIds.addAll(shard.replicas().getNodeIds()));
        if (!quarantines.listActiveQuarantines().isEmpty()) {
            peerIds.add(ThreadLocalRandom.current().nextInt(state.getNodes().size()));
        }
        peerIds.remove(nodeId);
        return peerIds.stream()
                .map(state::getNode)
                .filter(peer -> !peer.isRemoved())
                .toList();
    }

    private void startExchange(NodeRecord peer) {
        if (busyPeerIds.add(peer.nodeId())) {
            Thread.startVirtualThread(() -> {
                Report report = quarantines.createReport();
                exchangeReports(peer, report);
                busyPeerIds.remove(peer.nodeId());
                if (!report.equals(quarantines.createReport())) {
                    startExchange(peer);
                }
            });
        }
    }

    private void exchangeReports(NodeRecord peer, Report report) {
        ClusterFile.Node target = new ClusterFile.Node(peer.nodeId(), peer.address(), peer.httpUrl(), null, null);
        try {
            byte[] response = http.sendPost(target, PATH, Map.of(), MAPPER.writeValueAsString(report))
                    .requireOk()
                    .body();
            // The response's suspects can be older than those of the peer's own last request.
            MAPPER.readValue(response, Report.class).quarantines().forEach(quarantines::addQuarantine);
        } catch (IOException e) {
            LOGGER.debug("nodeId={} did not receive the quarantine report", peer.nodeId(), e);
        }
    }

    private CompletionStage<ApiResponse> receiveReport(ApiRequest request) {
        // This node spreads a report with a node's authority, which would outlast the revocation of another token.
        if (!request.token().isNodeToken()) {
            throw request.token().createDenial("a quarantine report, which only nodes send");
        }
        try {
            quarantines.mergeReport(MAPPER.readValue(request.body(), Report.class));
        } catch (IOException e) {
            throw new InvalidArgumentException("the body is not a quarantine report: " + e.getMessage());
        }
        return CompletableFuture.completedFuture(ApiResponse.createJson(quarantines.createReport()));
    }

    private synchronized void storeQuarantines() {
        List<Quarantine> current = quarantines.listActiveQuarantines().stream()
                .filter(Quarantine::lastsUntilDeploy)
                .toList();
        if (closed || current.equals(storedQuarantines)) {
            return;
        }
        try {
            file.writeQuarantines(current);
            storedQuarantines = current;
        } catch (IOException e) {
            LOGGER.warn("Cannot write {}, and will retry: {}", file.path(), e.toString());
        }
    }
}
