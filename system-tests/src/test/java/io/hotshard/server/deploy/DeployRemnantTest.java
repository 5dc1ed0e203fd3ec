package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.RequestId;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What deploys leave behind: a front end with the earlier version, and the jars of replaced versions. */
final class DeployRemnantTest {
    private static final int DELETION_DELAY_MS = 2000;

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @Test
    void doesNotReportDeployedFunctionAsUnknown() throws IOException {
        startCluster(3);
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
    void deletesJarOfReplacedVersion() throws IOException, InterruptedException {
        startCluster(1);
        String digest = Blob.computeDigest(deployFunction("first"));
        String rollbackDigest = Blob.computeDigest(deployFunction("previous"));
        String runningDigest = Blob.computeDigest(deployFunction("second"));

        Path partDirectory = cluster.getNodeDirectory(0).path().resolve("data/application");
        ApplicationFiles files = new ApplicationFiles(partDirectory);
        restartNode();
        assertTrue(files.containsPart(digest), "a recent upload can belong to a deploy in progress");

        expireUploads(partDirectory);
        restartNode();

        assertFalse(files.containsPart(digest), "the replaced jar is still stored as " + digest);
        assertTrue(files.containsPart(rollbackDigest), "the jar of a rollback was deleted");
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
        // Until the node has stored the deployment, only the upload's time protects the jar.
        cluster.waitForStatus(_ -> assertDoesNotThrow(() -> Files.readString(partDirectory.resolve("state")))
                .contains(stagedDigest));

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
    void completesInterruptedDeploy(String interruptedStep) throws IOException {
        startCluster(1);

        interruptDeploy("added", interruptedStep);

        cluster.waitForStatus(status -> status.operations().isEmpty()
                && assertDoesNotThrow(() -> postCall(0, "added")).contains("\"OK\""));
    }

    @Test
    void reportsDeployThatCannotCompleteUntilAnotherReplacesIt() throws IOException {
        startCluster(1);

        stageFunction("lost");

        assertEquals(
                List.of("deploying version 1"), cluster.admin.getClusterStatus().operations());
        deployFunction("added");
        assertEquals(List.of(), cluster.admin.getClusterStatus().operations());
    }

    @Test
    void deletesInterruptedUploadAfterNextDeploy() throws IOException, InterruptedException {
        startCluster(1);
        deployFunction("first");
        byte[] jarPrefix = new byte[Blob.PART_BYTES + 1000];
        new SplittableRandom(1).nextBytes(jarPrefix);
        List<String> uploadedDigests = Blob.writeContent(jarPrefix, new ApplicationPeers(cluster.file)::uploadPart)
                .partDigests();
        Path partDirectory = cluster.getNodeDirectory(0).path().resolve("data/application");
        ApplicationFiles files = new ApplicationFiles(partDirectory);
        expireUploads(partDirectory);

        String runningDigest = Blob.computeDigest(deployFunction("second"));
        restartNode();
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos() / 2;
        while (uploadedDigests.stream().anyMatch(files::containsPart) && System.nanoTime() - deadlineNs < 0) {
            Thread.sleep(100);
        }

        assertEquals(
                List.of(), uploadedDigests.stream().filter(files::containsPart).toList(), "the stored parts");
        assertTrue(files.containsPart(runningDigest), "the running jar was deleted");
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
        byte[] jar =
                Files.readAllBytes(CounterJar.BASE.addFunction("second", "").buildJar(directory));
        new ApplicationPeers(cluster.file).uploadPart(jar);
        Files.setLastModifiedTime(
                partDirectory.resolve("state"), FileTime.from(Instant.now().minus(ApplicationFiles.UPLOAD_RETENTION)));
        expireUploads(partDirectory);

        restartNode();

        assertTrue(files.containsPart(Blob.computeDigest(jar)), "the uploaded jar was deleted");
    }

    /** Stages a release whose history no node has. Returns the digest of its uploaded jar. */
    private String stageFunction(String name) throws IOException {
        byte[] jar = StagedJars.stageJarWithoutUpload(
                        cluster, CounterJar.BASE.addFunction(name, "").buildJar(directory))
                .getFirst();
        new ApplicationPeers(cluster.file).uploadPart(jar);
        return Blob.computeDigest(jar);
    }

    private void interruptDeploy(String name, String interruptedStep) throws IOException {
        byte[] jar = Files.readAllBytes(CounterJar.BASE.addFunction(name, "").buildJar(directory));
        Deployer deployer = new Deployer(cluster.file, step -> {
            if (step.startsWith(interruptedStep)) {
                throw new CancellationException();
            }
        });
        assertThrows(CancellationException.class, () -> deployer.deployJar(jar, true));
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
