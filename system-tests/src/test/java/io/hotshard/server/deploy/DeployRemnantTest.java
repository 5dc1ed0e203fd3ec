package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.RequestId;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import io.hotshard.server.deploy.VersionHistory.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What deploys leave behind: a front end with the earlier version, and the jars of expired versions. */
final class DeployRemnantTest {
    private static final int DELETION_DELAY_MS = 2000;

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @Test
    void doesNotReportDeployedFunctionAsUnknown() throws IOException {
        startCluster(3);
        // The last node to start has its peers' history, so it does not ask them again by HTTP.
        cluster.admin.partitionNode(2, TestCluster.TIMEOUT);
        cluster.waitForStatus(status ->
                status.directory().leaderNodeId() != null && status.directory().leaderNodeId() != 2);
        deployFunction("added");
        cluster.admin.partitionNode(2, TestCluster.TIMEOUT);
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos() / 2;
        while (!postCall(0, "added").contains("\"OK\"")) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IllegalStateException("a connected node does not serve the function");
            }
        }

        String response = postCall(2, "added");

        assertTrue(response.contains("\"UNAVAILABLE\""), response);
    }

    @Test
    void deletesJarOfExpiredVersion() throws IOException, InterruptedException {
        startCluster(1);
        String digest = Blob.computeDigest(deployFunction("first"));
        String runningDigest = Blob.computeDigest(deployFunction("second"));

        // Waiting for the expiry would take minutes.
        Deployment deployment = Deployment.fetchSetting(cluster.admin);
        Set<Version> usedVersions = Set.of(deployment.engines().toVersion());
        RetainedVersions retained = RetainedVersions.readVersions(
                        deployment, VersionHistory.EMPTY, new ApplicationPeers(cluster.file)::fetchPart)
                .closeEntries(usedVersions, System.currentTimeMillis(), Long.MAX_VALUE);
        if (retained.listUnexpiredEntries().size() != 1) {
            throw new IllegalStateException("earlier versions have not expired: " + retained);
        }
        new Deployer(cluster.file, _ -> {}).installRetainedVersions(retained);
        Path partDirectory = cluster.getNodeDirectory(0).path().resolve("data/application");
        ApplicationFiles files = new ApplicationFiles(partDirectory);
        restartNode();
        assertTrue(files.containsPart(digest), "a recent upload can belong to a deploy in progress");

        expireUploads(partDirectory);
        restartNode();

        assertFalse(files.containsPart(digest), "the expired jar is still stored as " + digest);
        assertTrue(files.containsPart(runningDigest), "the running jar was deleted");
        restartNode();
        assertTrue(postCall(0, "second").contains("\"OK\""));
        deployFunction("first");
        assertTrue(postCall(0, "first").contains("\"OK\""));
    }

    @Test
    void deletesJarThatWasStagedAndNeverRan() throws IOException, InterruptedException {
        startCluster(1);
        String replacedDigest = stageFunction("first");
        deployFunction("second");
        String stagedDigest = stageFunction("third");
        Path partDirectory = cluster.getNodeDirectory(0).path().resolve("data/application");
        ApplicationFiles files = new ApplicationFiles(partDirectory);

        expireUploads(partDirectory);
        restartNode();

        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos() / 2;
        while (files.containsPart(replacedDigest) && System.nanoTime() - deadlineNs < 0) {
            Thread.sleep(100);
        }
        assertFalse(files.containsPart(replacedDigest), "the replaced jar is still stored as " + replacedDigest);
        assertTrue(files.containsPart(stagedDigest), "the jar that is still staged was deleted");
        restartNode();
        assertTrue(postCall(0, "second").contains("\"OK\""));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Switching the shards", "Switching the HTTP front ends"})
    void reportsInterruptedDeployUntilItIsRepeated(String interruptedStep) throws IOException {
        startCluster(1);

        interruptDeploy("added", interruptedStep);

        assertEquals(
                List.of("deploying version 1; repeat the deploy or restore if it was interrupted"),
                cluster.admin.getClusterStatus().operations());
        deployFunction("added");
        assertEquals(List.of(), cluster.admin.getClusterStatus().operations());
    }

    @Test
    void deletesInterruptedUploadAfterNextDeploy() throws IOException, InterruptedException {
        startCluster(1);
        String retainedDigest = Blob.computeDigest(deployFunction("first"));
        byte[] jarPrefix = new byte[Blob.PART_BYTES + 1000];
        new SplittableRandom(1).nextBytes(jarPrefix);
        List<String> uploadedDigests = Blob.writeContent(jarPrefix, new ApplicationPeers(cluster.file)::uploadPart)
                .partDigests();
        Path partDirectory = cluster.getNodeDirectory(0).path().resolve("data/application");
        ApplicationFiles files = new ApplicationFiles(partDirectory);
        expireUploads(partDirectory);

        deployFunction("second");
        restartNode();
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos() / 2;
        while (uploadedDigests.stream().anyMatch(files::containsPart) && System.nanoTime() - deadlineNs < 0) {
            Thread.sleep(100);
        }

        assertEquals(
                List.of(), uploadedDigests.stream().filter(files::containsPart).toList(), "the stored parts");
        assertTrue(files.containsPart(retainedDigest), "the retained jar was deleted");
        restartNode();
        assertTrue(postCall(0, "second").contains("\"OK\""));
    }

    /** After a restart, only the directory may know that a deployment names the upload. */
    @Test
    void keepsOldUploadThatFollowsStoredDeployment() throws IOException, InterruptedException {
        startCluster(1);
        deployFunction("first");
        Path partDirectory = cluster.getNodeDirectory(0).path().resolve("data/application");
        ApplicationFiles files = new ApplicationFiles(partDirectory);
        waitUntilEarlierVersionsAreClosed(files);
        byte[] jar =
                Files.readAllBytes(CounterJar.BASE.addFunction("second", "").buildJar(directory));
        new ApplicationPeers(cluster.file).uploadPart(jar);
        Files.setLastModifiedTime(
                partDirectory.resolve("deployment"),
                FileTime.from(Instant.now().minus(ApplicationFiles.UPLOAD_RETENTION)));
        expireUploads(partDirectory);

        restartNode();

        assertTrue(files.containsPart(Blob.computeDigest(jar)), "the uploaded jar was deleted");
    }

    @Test
    void listsNoDocumentAsJarPart() throws IOException {
        ApplicationFiles files = new ApplicationFiles(directory);
        Blob jar = Blob.writeContent(new byte[] {'P', 'K'}, files::storeUpload);
        Blob retained = RetainedVersions.EMPTY.writeBlob(files::storeUpload);
        files.writeDeployment(Deployment.INITIAL);
        expireUploads(directory);
        files.writeDeployment(Deployment.INITIAL.replaceRetainedVersions(retained));
        // The file system's clock can lag behind that of expireUploads.
        Files.setLastModifiedTime(directory.resolve("deployment"), FileTime.from(Instant.now()));

        assertEquals(jar.partDigests(), files.listJarPartsPrecedingDeployment());
    }

    /** The deployment then stays unchanged until a version expires. */
    private static void waitUntilEarlierVersionsAreClosed(ApplicationFiles files)
            throws IOException, InterruptedException {
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        while (RetainedVersions.readVersions(files.readDeployment(), VersionHistory.EMPTY, files::findPart)
                        .entries()
                        .stream()
                        .filter(entry -> !entry.closed())
                        .count()
                > 1) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IllegalStateException("an earlier version is still open");
            }
            Thread.sleep(100);
        }
    }

    /** Interrupts a deploy before it switches the shards. Returns the digest of its jar. */
    private String stageFunction(String name) throws IOException {
        return interruptDeploy(name, "Switching");
    }

    private String interruptDeploy(String name, String interruptedStep) throws IOException {
        byte[] jar = Files.readAllBytes(CounterJar.BASE.addFunction(name, "").buildJar(directory));
        Deployer deployer = new Deployer(cluster.file, step -> {
            if (step.startsWith(interruptedStep)) {
                throw new CancellationException();
            }
        });
        assertThrows(CancellationException.class, () -> deployer.deployJar(jar, true));
        return Blob.computeDigest(jar);
    }

    private static void expireUploads(Path partDirectory) throws IOException {
        FileTime uploadTime = FileTime.from(Instant.now().minus(ApplicationFiles.UPLOAD_RETENTION));
        try (Stream<Path> paths = Files.list(partDirectory)) {
            for (Path path : paths.filter(file -> file.getFileName().toString().length() == 64)
                    .toList()) {
                Files.setLastModifiedTime(path, uploadTime);
            }
        }
    }

    private void restartNode() throws IOException, InterruptedException {
        cluster.stopNode(0);
        cluster.startAllNodes();
        Thread.sleep(DELETION_DELAY_MS);
    }

    private void startCluster(int nodeCount) throws IOException {
        cluster = new TestCluster(
                directory.resolve("cluster"),
                nodeCount,
                Transport.LOOPBACK,
                Map.of("controlPollIntervalMs", 200L),
                CounterJar.BASE.buildJar(directory));
        cluster.startAllNodes();
    }

    /** Returns the deployed jar. */
    private byte[] deployFunction(String name) throws IOException {
        byte[] jar = Files.readAllBytes(CounterJar.BASE.addFunction(name, "").buildJar(directory));
        new Deployer(cluster.file, _ -> {}).deployJar(jar, true);
        return jar;
    }

    private String postCall(int nodeId, String functionName) throws IOException {
        return new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                .sendPost(
                        cluster.file.getNode(nodeId),
                        "/v1/functions/" + functionName,
                        Map.of("Idempotency-Key", RequestId.generate().toString()),
                        "{\"id\": 1}")
                .getText();
    }
}
