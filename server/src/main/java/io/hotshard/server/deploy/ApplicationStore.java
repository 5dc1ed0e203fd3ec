package io.hotshard.server.deploy;

import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.DeploymentAgent.DurableState;
import io.hotshard.server.legacy.LegacyVersions;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds parts on this node or its peers, and keeps on disk exactly those that the deployment names. Thread-safe. */
final class ApplicationStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationStore.class);
    private static final long MIN_UPLOAD_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);
    /** An attempt asks every node for each part that none has. */
    private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

    private final ApplicationFiles files;
    private final ApplicationPeers peers;
    /** What the node's configuration supplies. It is stored only once a deployment names it. */
    private final Map<String, byte[]> configuredPartsByDigest = new ConcurrentHashMap<>();

    private final Map<String, Long> uploadTimesNsByDigest = new ConcurrentHashMap<>();

    private volatile DurableState state;
    private volatile boolean isDeployUnconfirmed;
    private volatile long failureTimeNs;
    private volatile boolean hasAllFiles = true;

    ApplicationStore(ApplicationFiles files, ApplicationPeers peers) throws IOException {
        this.files = files;
        this.peers = peers;
        this.state = files.readState();
        this.isDeployUnconfirmed = files.hasUnconfirmedMarker();
    }

    DurableState getState() {
        return state;
    }

    /** Returns whether a shard has yet to confirm the deploy of the node's configured application. */
    boolean isDeployUnconfirmed() {
        return isDeployUnconfirmed;
    }

    /** The next {@link #storeState} of another state stores the mark first. */
    void markDeployUnconfirmed() {
        isDeployUnconfirmed = true;
    }

    synchronized void markDeployConfirmed() {
        try {
            files.writeUnconfirmedMarker(false);
        } catch (IOException e) {
            reportFailure(e);
        }
        isDeployUnconfirmed = false;
    }

    void addConfiguredPart(byte[] part) {
        configuredPartsByDigest.put(Blob.computeDigest(part), part);
    }

    /** Asks no peer. */
    byte @Nullable [] findPart(String digest) throws IOException {
        byte[] part = configuredPartsByDigest.get(digest);
        return part != null ? part : files.findPart(digest);
    }

    /** Returns a part, and stores it if it had to be fetched. */
    byte[] readPart(String digest) throws IOException {
        byte[] part = findPart(digest);
        if (part == null) {
            part = peers.fetchPart(digest);
            try {
                files.writePart(part);
            } catch (IOException e) {
                LOGGER.debug("Cannot store part {}, which maintainFiles fetches again", digest, e);
            }
        }
        return part;
    }

    /** Skips a part that it has uploaded recently, since a proposal is repeated for as long as the directory is down. */
    void uploadPart(byte[] part) throws IOException {
        String digest = Blob.computeDigest(part);
        uploadTimesNsByDigest.values().removeIf(timeNs -> System.nanoTime() - timeNs > MIN_UPLOAD_INTERVAL_NS);
        if (uploadTimesNsByDigest.containsKey(digest)) {
            return;
        }
        files.storeUpload(part);
        if (peers.hasNodes()) {
            peers.uploadPart(part);
        }
        uploadTimesNsByDigest.put(digest, System.nanoTime());
    }

    /** The node runs without its files, so a failure is only logged, and {@link #maintainFiles} repeats the writes. */
    void storeState(DurableState newState) {
        if (!newState.equals(state)) {
            state = newState;
            try {
                writeLocalFiles();
            } catch (IOException e) {
                reportFailure(e);
            }
        }
    }

    /** Completes this node's copies, for when the other nodes are gone, and deletes unused ones. */
    void maintainFiles() {
        if (state.deployment() == null || (!hasAllFiles && System.nanoTime() - failureTimeNs < RETRY_DELAY_NS)) {
            return;
        }
        try {
            Deployment deployment = Objects.requireNonNull(writeLocalFiles().deployment());
            Set<String> digests = new LinkedHashSet<>(listDigests(deployment));
            LegacyVersions.readVersions(deployment, this::readPart)
                    .forEach(version -> digests.addAll(version.jarPartDigests()));
            deleteUnusedParts(deployment, digests);
            storeMissingParts(digests);
            hasAllFiles = true;
        } catch (IOException e) {
            reportFailure(e);
        }
    }

    /** The configured jar can be replaced before the next start, so its parts precede the state that names them. */
    private synchronized DurableState writeLocalFiles() throws IOException {
        DurableState current = state;
        if (current.deployment() != null) {
            storeMissingParts(listDigests(current.deployment()).stream()
                    .filter(configuredPartsByDigest::containsKey)
                    .toList());
        }
        files.writeUnconfirmedMarker(isDeployUnconfirmed);
        files.writeState(current);
        return current;
    }

    private synchronized void deleteUnusedParts(Deployment deployment, Set<String> usedDigests) throws IOException {
        if (deployment.equals(state.deployment())) {
            files.deleteUnusedParts(usedDigests);
        }
    }

    /** Throws the last failure, so that a part that no node has delays no other. */
    private void storeMissingParts(Collection<String> digests) throws IOException {
        IOException failure = null;
        for (String digest : digests) {
            try {
                if (!files.containsPart(digest) && !Thread.currentThread().isInterrupted()) {
                    files.writePart(readPart(digest));
                }
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    private void reportFailure(IOException failure) {
        if (hasAllFiles) {
            LOGGER.warn("Cannot store all files of the application's versions, and will retry: {}", failure.toString());
        }
        failureTimeNs = System.nanoTime();
        hasAllFiles = false;
    }

    private static List<String> listDigests(Deployment deployment) {
        return deployment.listBlobs().stream()
                .flatMap(blob -> blob.partDigests().stream())
                .toList();
    }
}
