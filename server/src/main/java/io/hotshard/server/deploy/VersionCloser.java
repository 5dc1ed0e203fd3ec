package io.hotshard.server.deploy;

import io.hotshard.client.core.EncodedCall;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.protocol.ShardProgress;
import io.hotshard.server.deploy.Deployment.Release;
import io.hotshard.server.deploy.VersionHistory.Version;
import io.hotshard.server.http.FunctionRoutes.FunctionCaller;
import io.hotshard.server.node.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes and expires the {@link RetainedVersions} by the time of the shards. Until then every write is compared with
 * them, which is safe but slower. Every node runs it, at a rate that gives the whole cluster one attempt per second.
 */
record VersionCloser(
        Node node, FunctionCaller caller, VersionRegistry versions, ApplicationFiles files, ApplicationPeers peers) {
    private static final Logger LOGGER = LoggerFactory.getLogger(VersionCloser.class);
    private static final int ATTEMPTS_PER_EXPIRY_CHECK = 60;
    private static final long TIMEOUT_SECONDS = 15;

    /** Returns when the thread is interrupted. */
    void runAttempts() {
        try {
            while (true) {
                Thread.sleep(ThreadLocalRandom.current().nextLong(2000L * Math.max(1, countNodes())));
                try {
                    closeVersions(ThreadLocalRandom.current().nextInt(ATTEMPTS_PER_EXPIRY_CHECK) == 0);
                } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
                    LOGGER.debug("Cannot close the application's earlier versions yet", e);
                }
            }
        } catch (InterruptedException e) {
            LOGGER.debug("The node is stopping", e);
        }
    }

    private void closeVersions(boolean checksExpiry)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        ClusterState state = node.getClusterState();
        SettingRecord setting = state.findSetting(ApplicationHost.SETTING_NAME);
        Deployment deployment = setting == null ? Deployment.INITIAL : Deployment.decodeJson(setting.value());
        RetainedVersions retained = versions.findRetainedVersions(deployment);
        if (retained == null || (setting != null && !setting.applied())) {
            return;
        }
        Set<Version> used = listOwnVersions(deployment);
        if (deployment.engines().jar() != null) {
            // A restore closes the configured version while the front ends still have it.
            retained.entries().stream()
                    .filter(RetainedVersions.Entry::closed)
                    .forEach(entry -> used.remove(entry.version()));
        }
        // This node closes these only after the deployment has opened them, even if no node runs them any more.
        List<Version> announced = versions.listAnnouncedVersions();
        used.addAll(announced);
        if (announced.isEmpty() && !needsChange(retained, used, checksExpiry)) {
            return;
        }
        if (deployment.retainedVersions() == null && countNodes() > 1) {
            // The first list must not rest on this node's history and clock alone.
            versions.mergeHistory(peers.fetchVersionHistory());
            retained = RetainedVersions.readVersions(deployment, versions.getHistory(), versions::readPart);
        }
        RetainedVersions next = retained.openVersions(
                used.stream().filter(Predicate.not(retained::isOpen)).toList());
        if (deployment.usesConfiguredApplication()) {
            used.addAll(listVersionsOfPeers(retained, versions.identifyVersion(deployment.frontEnds())));
        }
        if (next.equals(retained) && needsChange(retained, used, checksExpiry)) {
            next = closeEntries(retained, used, state, deployment);
        }
        if (!next.equals(retained)) {
            Blob blob = next.writeBlob(this::storePart);
            node.submitCommand(deployment.replaceRetainedVersions(blob).createCommand())
                    .get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
    }

    private static boolean needsChange(RetainedVersions retained, Set<Version> used, boolean checksExpiry) {
        return retained.entries().stream()
                .anyMatch(entry -> used.contains(entry.version())
                        ? entry.closed()
                        : !entry.closed() || (checksExpiry && !entry.hasExpired()));
    }

    private Set<Version> listOwnVersions(Deployment deployment) {
        Set<Version> used = new HashSet<>();
        for (Release release : deployment.listReleases()) {
            used.add(versions.identifyVersion(release));
        }
        return used;
    }

    /** Returns the configured versions that other nodes can be running. All nodes run one release, so at most one is bundled. */
    private List<Version> listVersionsOfPeers(RetainedVersions retained, Version ownVersion) throws IOException {
        List<Version> candidates = retained.entries().stream()
                .filter(entry -> !entry.closed() && entry.version().wasConfigured())
                .map(RetainedVersions.Entry::version)
                .toList();
        List<VersionHistory> histories = countNodes() > 1 ? peers.fetchAllHistories() : List.of();
        boolean isComplete = histories.size() >= countNodes() - 1;
        return candidates.stream()
                .filter(version -> (!isComplete && (version.jar() != null || ownVersion.jar() != null))
                        || histories.stream().anyMatch(history -> version.equals(history.configured())))
                .toList();
    }

    private RetainedVersions closeEntries(
            RetainedVersions retained, Set<Version> used, ClusterState state, Deployment deployment)
            throws InterruptedException, ExecutionException, TimeoutException {
        List<CompletableFuture<byte[]>> replies = new ArrayList<>();
        state.getDirectory()
                .getRangeMap()
                .getRanges()
                .forEach(range ->
                        replies.add(caller.forwardCall(EncodedCall.createProgressQuery(range.firstHash()), null)));
        long lastIdMs = Long.MIN_VALUE;
        long lastExecutedIdMs = 0;
        long expiryFloorMs = Long.MAX_VALUE;
        for (CompletableFuture<byte[]> reply : replies) {
            ShardProgress progress = ShardProgress.decodeResult(reply.get(TIMEOUT_SECONDS, TimeUnit.SECONDS));
            if (progress.catalogVersion() != deployment.engines().version()) {
                return retained;
            }
            lastIdMs = Math.max(lastIdMs, progress.lastIdMs());
            lastExecutedIdMs = Math.max(lastExecutedIdMs, progress.lastExecutedIdMs());
            expiryFloorMs = Math.min(expiryFloorMs, progress.expiryFloorMs());
        }
        return retained.limitConvertedEntries(lastExecutedIdMs)
                .closeEntries(used, lastIdMs, expiryFloorMs)
                .recordLastExecutedId(lastExecutedIdMs);
    }

    private void storePart(byte[] part) throws IOException {
        files.writePart(part);
        if (countNodes() > 1) {
            peers.uploadPart(part);
        }
    }

    private int countNodes() {
        return PeerNodes.listNodes(node.getClusterState()).size();
    }
}
