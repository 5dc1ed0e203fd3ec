package io.hotshard.server.deploy;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.ApplicationHistory;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.legacy.LegacyNodeReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The client of {@link ApplicationRoutes}, for the deploy command and for a node that lacks a file. */
public final class ApplicationPeers {
    /** Enough that one is likely to be up. A node that misses a part fetches it from the others. */
    private static final int SAMPLE_SIZE = 8;

    private static final int MAX_THREAD_COUNT = 32;

    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private final PeerNodes nodes;
    private final NodeHttpClient http;
    /** Asked first, so that a paused node delays only one part of a jar. */
    private volatile int lastAnsweringNodeId = -1;

    @FunctionalInterface
    private interface Request<T> {
        T sendTo(ClusterFile.Node node) throws IOException;
    }

    ApplicationPeers(ClusterFile cluster, PeerNodes nodes, Duration timeout) {
        this.nodes = nodes;
        this.http = new NodeHttpClient(cluster, cluster.getPrivilegedToken(), timeout);
    }

    /** Creates the client of a command, which asks the cluster's current nodes. */
    ApplicationPeers(ClusterFile cluster) {
        this(cluster, new PeerNodes.Surveyed(new AdminClient(cluster)), REQUEST_TIMEOUT);
    }

    boolean hasNodes() throws IOException {
        return !nodes.listNodes().isEmpty();
    }

    /** Sends a GET request to every node, and returns the status codes of those that answer. */
    public List<Integer> fetchStatusCodes(String path) throws IOException {
        return askSample(Integer.MAX_VALUE, node -> http.sendGet(node, path).statusCode());
    }

    public int countNodes() throws IOException {
        return nodes.listNodes().size();
    }

    /** Returns the cluster states of those of sampleSize nodes that answer. */
    public List<ClusterState> fetchClusterStates(int sampleSize) throws IOException {
        return askSample(
                sampleSize,
                node -> ClusterState.EMPTY.applyDelta(
                        StateDelta.decodeBytes(fetchBody(node, AdminPaths.CLUSTER_STATE))));
    }

    /** Returns the copies of the directory's deployment that a sample of the nodes has. */
    List<Deployment> fetchDeployments() throws IOException {
        return askSample(
                SAMPLE_SIZE,
                node -> Documents.decodeJson(fetchBody(node, ApplicationRoutes.DEPLOYMENT_PATH), Deployment.class));
    }

    /** See {@link ApplicationHistory#rebuildHistory}. */
    ApplicationHistory rebuildHistory(Release running, ApplicationDescriptor candidate) throws IOException {
        return ApplicationHistory.rebuildHistory(
                running, candidate, fetchActivatedHistories(), nodes.listNodes().size());
    }

    /** Returns what each node that answers has run. */
    List<ApplicationHistory> fetchActivatedHistories() throws IOException {
        return askSample(
                Integer.MAX_VALUE,
                node -> Documents.decodeJson(
                        fetchBody(node, ApplicationRoutes.ACTIVATED_HISTORY_PATH), ApplicationHistory.class));
    }

    /** Returns the reports of all nodes that answer, by node ID. */
    Map<Integer, LegacyNodeReport> fetchLegacyReports() {
        try {
            return askSample(
                            Integer.MAX_VALUE,
                            node -> Map.entry(
                                    node.id(),
                                    Documents.decodeJson(
                                            fetchBody(node, ApplicationRoutes.LEGACY_REPORT_PATH),
                                            LegacyNodeReport.class)))
                    .stream()
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        } catch (IOException _) {
            return Map.of();
        }
    }

    byte[] fetchPart(String digest) throws IOException {
        return askUntilAnswered(node -> {
            byte[] part = fetchBody(node, ApplicationRoutes.PARTS_PATH + digest);
            if (!Blob.computeDigest(part).equals(digest)) {
                throw new IOException(
                        "nodeId=" + node.id() + " sent " + part.length + " bytes that are not part " + digest);
            }
            return part;
        });
    }

    /** Sends part to a sample of the nodes, and throws unless one of them has stored it. */
    void uploadPart(byte[] part) throws IOException {
        askSample(
                SAMPLE_SIZE,
                node -> http.sendPost(
                                node,
                                ApplicationRoutes.UPLOAD_PATH,
                                Map.of(),
                                ApplicationRoutes.PART_CONTENT_TYPE,
                                part)
                        .requireOk());
    }

    /** Asks some nodes at once, and returns the answers, of which there is at least one. */
    private <T> List<T> askSample(int sampleSize, Request<T> request) throws IOException {
        Queue<T> answers = new ConcurrentLinkedQueue<>();
        Queue<IOException> failures = new ConcurrentLinkedQueue<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(
                MAX_THREAD_COUNT,
                Thread.ofPlatform().name("application-peer").daemon().factory())) {
            shuffleNodes().stream()
                    .limit(sampleSize)
                    .forEach(node -> executor.execute(() -> {
                        try {
                            answers.add(request.sendTo(node));
                        } catch (IOException e) {
                            failures.add(e);
                        }
                    }));
        }
        if (answers.isEmpty()) {
            throw createFailure(failures.peek());
        }
        return List.copyOf(answers);
    }

    private <T> T askUntilAnswered(Request<T> request) throws IOException {
        IOException lastFailure = null;
        List<ClusterFile.Node> candidates = shuffleNodes();
        int preferredNodeId = lastAnsweringNodeId;
        candidates.sort(Comparator.comparing(node -> node.id() != preferredNodeId));
        for (ClusterFile.Node node : candidates) {
            try {
                T answer = request.sendTo(node);
                lastAnsweringNodeId = node.id();
                return answer;
            } catch (IOException e) {
                lastFailure = e;
            }
        }
        throw createFailure(lastFailure);
    }

    private List<ClusterFile.Node> shuffleNodes() throws IOException {
        List<ClusterFile.Node> shuffled = new ArrayList<>(nodes.listNodes());
        Collections.shuffle(shuffled);
        return shuffled;
    }

    private byte[] fetchBody(ClusterFile.Node node, String path) throws IOException {
        byte[] body = http.sendGet(node, path).requireOk().body();
        if (body.length == 0) {
            throw new IOException("nodeId=" + node.id() + " closed the connection before the body of " + path);
        }
        return body;
    }

    private static IOException createFailure(@Nullable IOException example) {
        return new IOException(
                "no node served the request" + (example == null ? "" : ": " + example.getMessage()), example);
    }
}
