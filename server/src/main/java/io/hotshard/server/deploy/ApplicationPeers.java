package io.hotshard.server.deploy;

import io.hotshard.api.schema.Schema;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.NodeHttpClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** The client of {@link ApplicationRoutes}, for the deploy command and for a node that lacks a file. */
final class ApplicationPeers {
    /** Enough that one is likely to be up. A node that misses a part fetches it from the others. */
    private static final int SAMPLE_SIZE = 8;

    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(5);

    private final PeerNodes nodes;
    private final NodeHttpClient http;
    /** Has the timeout of a command, since the response to an upload waits for an fsync. */
    private final NodeHttpClient uploadHttp;

    @FunctionalInterface
    private interface Request<T> {
        T sendTo(ClusterFile.Node node) throws IOException;
    }

    /** A history, and a deployment that is at least as new as the one under which the history was reported. */
    record PeerState(VersionHistory history, Deployment deployment) {
        static final PeerState EMPTY = new PeerState(VersionHistory.EMPTY, Deployment.INITIAL);
    }

    ApplicationPeers(ClusterFile cluster, PeerNodes nodes, Duration timeout) {
        this.nodes = nodes;
        String token = Objects.requireNonNullElse(cluster.adminToken(), cluster.token());
        this.http = new NodeHttpClient(cluster, token, timeout);
        this.uploadHttp =
                timeout.compareTo(COMMAND_TIMEOUT) >= 0 ? http : new NodeHttpClient(cluster, token, COMMAND_TIMEOUT);
    }

    /** Creates the client of a command, which asks the cluster's current nodes. */
    ApplicationPeers(ClusterFile cluster) {
        this(cluster, new PeerNodes.Surveyed(new AdminClient(cluster)), COMMAND_TIMEOUT);
    }

    /** Returns the newest deployment that a sample of the nodes has applied. */
    Deployment fetchDeployment() throws IOException {
        return Deployment.selectNewest(askSample(this::fetchNodeDeployment));
    }

    /** Returns the distinct schemas that have run up to deployment, in the order that its schemaIndex assumes. */
    List<Schema> fetchSchemaHistory(Deployment deployment, VersionHistory history) throws IOException {
        return deployment.schemaHistory() == null
                ? history.readSchemas(List.of(history.requireConfigured()), this::fetchPart)
                : deployment.readSchemas(this::fetchPart);
    }

    /**
     * Returns the merged histories of a sample of the nodes, which is never empty. Of their configured versions, it has
     * the most recently used one.
     */
    VersionHistory fetchVersionHistory() throws IOException {
        return mergeHistories(askSample(this::fetchStartedHistory));
    }

    /** Returns the merged state of a sample of the nodes. Only a node that reports a history and a deployment counts. */
    PeerState fetchPeerState() throws IOException {
        List<PeerState> states = askSample(node -> {
            // In this order, a concurrent deploy cannot make the history newer than the deployment.
            VersionHistory history = fetchStartedHistory(node);
            return new PeerState(history, fetchNodeDeployment(node));
        });
        return new PeerState(
                mergeHistories(states.stream().map(PeerState::history).toList()),
                Deployment.selectNewest(
                        states.stream().map(PeerState::deployment).toList()));
    }

    private static VersionHistory mergeHistories(List<VersionHistory> histories) {
        VersionHistory merged = VersionHistory.EMPTY;
        for (VersionHistory history : histories) {
            merged = merged.mergeEntries(history.entries());
        }
        return merged.listVersions().stream()
                .filter(version -> histories.stream().anyMatch(history -> version.equals(history.configured())))
                .findFirst()
                .map(merged::withConfigured)
                .orElse(merged);
    }

    /** Returns the history of every node that answers, which is empty if that node has yet to get one. */
    List<VersionHistory> fetchAllHistories() throws IOException {
        return askSample(Integer.MAX_VALUE, this::fetchHistory);
    }

    void announceVersions(VersionHistory history) throws IOException {
        announceVersions(history, Set.of());
    }

    /** Sends history to the nodes that informedNodeIds lacks, and returns the IDs of the nodes that now have it. */
    List<Integer> announceVersions(VersionHistory history, Set<Integer> informedNodeIds) throws IOException {
        byte[] json = history.encodeJson();
        return askSample(Integer.MAX_VALUE, node -> {
            if (!informedNodeIds.contains(node.id())) {
                http.sendPost(
                                node,
                                ApplicationRoutes.ANNOUNCEMENT_PATH,
                                Map.of(),
                                ApplicationRoutes.PART_CONTENT_TYPE,
                                json)
                        .requireOk();
            }
            return node.id();
        });
    }

    List<Integer> listNodeIds() throws IOException {
        return nodes.listNodes().stream().map(ClusterFile.Node::id).toList();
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

    void uploadPart(byte[] part) throws IOException {
        postToSample(SAMPLE_SIZE, ApplicationRoutes.UPLOAD_PATH, part);
    }

    /** Sends parts to a sample of the nodes, and throws unless one of them has stored all. */
    void uploadParts(List<byte[]> parts) throws IOException {
        askSample(node -> {
            for (byte[] part : parts) {
                uploadHttp
                        .sendPost(
                                node,
                                ApplicationRoutes.UPLOAD_PATH,
                                Map.of(),
                                ApplicationRoutes.PART_CONTENT_TYPE,
                                part)
                        .requireOk();
            }
            return node.id();
        });
    }

    private Deployment fetchNodeDeployment(ClusterFile.Node node) throws IOException {
        return Deployment.decodeJson(fetchBody(node, ApplicationRoutes.DEPLOYMENT_PATH));
    }

    private VersionHistory fetchHistory(ClusterFile.Node node) throws IOException {
        return VersionHistory.decodeJson(fetchBody(node, ApplicationRoutes.VERSIONS_PATH));
    }

    private VersionHistory fetchStartedHistory(ClusterFile.Node node) throws IOException {
        VersionHistory history = fetchHistory(node);
        if (history.entries().isEmpty()) {
            throw new IOException("nodeId=" + node.id() + " has yet to get the application from another node");
        }
        return history;
    }

    private void postToSample(int sampleSize, String path, byte[] body) throws IOException {
        askSample(
                sampleSize,
                node -> http.sendPost(node, path, Map.of(), ApplicationRoutes.PART_CONTENT_TYPE, body)
                        .requireOk());
    }

    private <T> List<T> askSample(Request<T> request) throws IOException {
        return askSample(SAMPLE_SIZE, request);
    }

    /** Asks some nodes at once, and returns the answers, of which there is at least one. */
    private <T> List<T> askSample(int sampleSize, Request<T> request) throws IOException {
        Queue<T> answers = new ConcurrentLinkedQueue<>();
        Queue<IOException> failures = new ConcurrentLinkedQueue<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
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
        for (ClusterFile.Node node : shuffleNodes()) {
            try {
                return request.sendTo(node);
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
