package io.hotshard.server.backup;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.admin.StatePoller;
import io.hotshard.server.admin.UpgradeStatus;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reaches a running cluster through the {@link BackupRoute} of its nodes. */
public final class HttpBackupEnvironment implements BackupEnvironment {
    private final AdminClient admin;
    private final NodeHttpClient http;
    private final @Nullable StatePoller statePoller;

    public HttpBackupEnvironment(ClusterFile cluster) {
        this(cluster, new AdminClient(cluster), null, BackupRoute.REPLY_TIMEOUT);
    }

    /** statePoller must be of admin, which learns new nodes from it. If it is null, each state needs a survey of all nodes. */
    HttpBackupEnvironment(
            ClusterFile cluster, AdminClient admin, @Nullable StatePoller statePoller, Duration replyTimeout) {
        this.admin = admin;
        this.statePoller = statePoller;
        this.http = new NodeHttpClient(cluster, cluster.getPrivilegedToken(), replyTimeout);
    }

    @Override
    public ClusterState fetchState() throws IOException {
        return statePoller == null ? admin.getClusterState() : statePoller.pollState();
    }

    @Override
    public ClusterState fetchConfirmedState() throws IOException {
        return admin.fetchConfirmedState(fetchState());
    }

    @Override
    public int fetchClusterVersion() throws IOException {
        return UpgradeStatus.assessSurvey(admin.surveyCluster()).clusterVersion();
    }

    @Override
    public List<NodeMemory> fetchNodeMemories() {
        return admin.surveyCluster().reportsByNodeId().values().stream()
                .filter(report -> report.rowMemoryBytes() != null)
                .map(report -> new NodeMemory(
                        report.nodeId(), Objects.requireNonNull(report.rowMemoryBytes()), report.shards()))
                .toList();
    }

    @Override
    public long submitCommand(Command command) throws IOException {
        return admin.submitCommand(command);
    }

    @Override
    public BackupMessage sendRequest(int nodeId, int shardId, BackupMessage request) throws IOException {
        NodeHttpClient.Response response = http.sendPost(
                admin.getNode(nodeId),
                AdminPaths.BACKUP + shardId,
                Map.of(),
                BackupRoute.CONTENT_TYPE,
                request.encodeMessage());
        // The callers retry after an IOException, and a token's scope never changes.
        if (response.statusCode() == HttpURLConnection.HTTP_FORBIDDEN) {
            throw new HotshardException(ErrorCode.PERMISSION_DENIED, Outcome.NOT_APPLIED, response.getText());
        }
        byte[] reply = response.requireOk().body();
        try {
            return BackupMessage.decodeMessage(reply);
        } catch (MalformedDataException e) {
            throw new IOException("nodeId=" + nodeId + " sent an invalid reply: " + e.getMessage(), e);
        }
    }

    @Override
    public <T> void runTasks(Collection<T> elements, Task<T> task) throws IOException {
        new ParallelTaskRunner().runTasks(elements, task);
    }

    @Override
    public long getMonotonicNs() {
        return System.nanoTime();
    }

    @Override
    public void sleepFor(long durationNs) throws InterruptedIOException {
        try {
            Thread.sleep(Duration.ofNanos(durationNs));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for the cluster");
        }
    }
}
