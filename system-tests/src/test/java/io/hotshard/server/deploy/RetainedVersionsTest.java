package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.schema.Schema;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import io.hotshard.server.deploy.ApplicationArchive.Contents;
import io.hotshard.server.deploy.RetainedVersions.Entry;
import io.hotshard.server.deploy.VersionHistory.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RetainedVersionsTest {
    private static final Version CONFIGURED = new Version(new Blob(List.of("a")), new Blob(List.of("schema")));
    private static final Version DEPLOYED = new Version(new Blob(List.of("b")), null);
    private static final Version RUNNING = new Version(new Blob(List.of("c")), null);

    @TempDir
    private Path directory;

    @Test
    void retainsVersionOfTheFirstReleaseThatOnlyALaterNodeHasStored() throws Exception {
        ApplicationFiles files = ApplicationFiles.openDirectory(directory.resolve("application"));
        ApplicationCode running = ApplicationCode.loadFile(CounterJar.BASE.buildJar(directory));
        Deployment.Release missed = new Deployment.Release(1, Blob.writeContent(new byte[] {1}, files::writePart), 0);
        files.writeDeployment(new Deployment(1, 3, null, missed, missed, missed, null));
        // The other nodes have already written the first list.
        Deployment deployment =
                Deployment.INITIAL.replaceRetainedVersions(RetainedVersions.EMPTY.writeBlob(files::writePart));
        VersionHistory peerHistory =
                VersionHistory.EMPTY.recordUse(List.of(running.writeVersion(0, files::writePart)), 0, 0);
        ApplicationPeers peers = new ApplicationPeers(
                new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of()).file,
                List::of,
                Duration.ofSeconds(1));
        try (VersionRegistry versions = new VersionRegistry(
                running, files, peers, new ShardVersionProbe((_, _) -> new CompletableFuture<>()), 1000, true, false)) {
            versions.admitConfiguredApplication(deployment, peerHistory);
            versions.activateDeployment(deployment, _ -> running.application);

            assertTrue(versions.findRetainedVersions(deployment).isOpen(missed.toVersion()));
            assertTrue(versions.isAnnouncementDue());
        }
    }

    @Test
    void archivesNoJarThatHadExpiredAndIsOnNoDisk() throws IOException {
        try (TestCluster cluster = startCluster(1)) {
            ApplicationPeers nodes = new ApplicationPeers(cluster.file);
            Blob schema = nodes.fetchVersionHistory().requireConfigured().schema();
            Version lost = new Version(Blob.writeContent(new byte[] {1}, _ -> {}), schema);
            // The shards' time cannot expire it yet.
            long retainedUntilMs = System.currentTimeMillis() - 1000;
            nodes.announceVersions(
                    VersionHistory.EMPTY.mergeEntries(List.of(new VersionHistory.Entry(lost, 0, retainedUntilMs))));

            Contents contents = Contents.fetchContents(Deployment.INITIAL, nodes);

            for (String digest : contents.listPartDigests()) {
                nodes.fetchPart(digest);
            }
            assertEquals(retainedUntilMs, contents.retained().lastExpiredIdMs());
        }
    }

    @Test
    void opensAClosedVersionThatANodeAnnouncesWithoutTheDirectory() throws Exception {
        ApplicationFiles files = ApplicationFiles.openDirectory(directory.resolve("application"));
        ApplicationCode running = ApplicationCode.loadFile(CounterJar.BASE.buildJar(directory));
        Version earlier = ApplicationCode.loadFile(
                        CounterJar.BASE.addFunction("old", "").buildJar(directory))
                .writeVersion(0, files::writePart);
        Deployment deployment = Deployment.INITIAL.replaceRetainedVersions(RetainedVersions.EMPTY
                .openVersions(List.of(earlier))
                .closeEntries(Set.of(), 500, 100)
                .writeBlob(files::writePart));
        ApplicationPeers peers = new ApplicationPeers(
                new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of()).file,
                List::of,
                Duration.ofSeconds(1));
        try (VersionRegistry versions = new VersionRegistry(
                running, files, peers, new ShardVersionProbe((_, _) -> new CompletableFuture<>()), 1000, true, true)) {
            versions.admitConfiguredApplication(deployment, VersionHistory.EMPTY);
            versions.activateDeployment(deployment, _ -> running.application);
            Catalog catalog = versions.createEngineCatalog(deployment.engines(), running.application, null);
            assertEquals(500, catalog.getComparator().getLastIdMs());

            versions.receiveAnnouncement(
                    versions.getHistory().recordUse(List.of(earlier), 0, 0).withConfigured(earlier));

            assertEquals(Long.MAX_VALUE, catalog.getComparator().getLastIdMs());
        }
    }

    @ParameterizedTest(name = "startCount={0}")
    @ValueSource(ints = {1, 3})
    void opensAClosedVersionThatTheNodeRanBeforeItsRestart(int startCount) throws Exception {
        ApplicationFiles files = ApplicationFiles.openDirectory(directory.resolve("application"));
        ApplicationCode running = ApplicationCode.loadFile(CounterJar.BASE.buildJar(directory));
        // The same schema in another jar.
        Version earlier = ApplicationCode.loadFile(
                        CounterJar.BASE.insertCode("functions", "\n").buildJar(directory))
                .writeVersion(0, files::writePart);
        files.writeHistory(
                VersionHistory.EMPTY.recordUse(List.of(earlier), 0, 0).withConfigured(earlier));
        Deployment deployment = Deployment.INITIAL.replaceRetainedVersions(RetainedVersions.EMPTY
                .openVersions(List.of(earlier))
                .closeEntries(Set.of(), 500, 100)
                .writeBlob(files::writePart));
        ApplicationPeers peers = new ApplicationPeers(
                new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of()).file,
                List::of,
                Duration.ofSeconds(1));
        for (int index = 0; index < startCount; index++) {
            try (VersionRegistry versions = new VersionRegistry(
                    running,
                    files,
                    peers,
                    new ShardVersionProbe((_, _) -> new CompletableFuture<>()),
                    1000,
                    true,
                    false)) {
                versions.admitConfiguredApplication(deployment, VersionHistory.EMPTY);
                versions.activateDeployment(deployment, _ -> running.application);

                Catalog catalog = versions.createEngineCatalog(deployment.engines(), running.application, null);
                assertEquals(Long.MAX_VALUE, catalog.getComparator().getLastIdMs());
            }
        }
    }

    @Test
    void keepsAClosedVersionOpenIfADeployReplacesItBeforeItsReopening() throws Exception {
        ApplicationFiles files = ApplicationFiles.openDirectory(directory.resolve("application"));
        ApplicationCode running = ApplicationCode.loadFile(CounterJar.BASE.buildJar(directory));
        Blob closedVersions = RetainedVersions.EMPTY
                .openVersions(List.of(running.writeVersion(0, files::writePart)))
                .closeEntries(Set.of(), 500, 100)
                .writeBlob(files::writePart);
        Deployment.Release release = new Deployment.Release(1, Blob.writeContent(new byte[] {1}, files::writePart), 0);
        Deployment initial = Deployment.INITIAL.replaceRetainedVersions(closedVersions);
        Deployment deployed = new Deployment(2, 4, null, release, release, release, closedVersions);
        ApplicationPeers peers = new ApplicationPeers(
                new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of()).file,
                List::of,
                Duration.ofSeconds(1));
        try (VersionRegistry versions = new VersionRegistry(
                running, files, peers, new ShardVersionProbe((_, _) -> new CompletableFuture<>()), 1000, true, true)) {
            versions.admitConfiguredApplication(initial, VersionHistory.EMPTY);
            versions.activateDeployment(initial, _ -> running.application);
            versions.activateDeployment(deployed, _ -> running.application);

            Catalog catalog = versions.createEngineCatalog(release, running.application, null);
            assertEquals(Long.MAX_VALUE, catalog.getComparator().getLastIdMs());
        }
    }

    @Test
    void closesAnAnnouncedVersionAgainAfterADeploy() throws IOException {
        Path jarFile = CounterJar.BASE.buildJar(directory);
        try (TestCluster cluster =
                new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of(), jarFile)) {
            cluster.startAllNodes();
            new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(jarFile), false);
            ApplicationFiles files =
                    new ApplicationFiles(cluster.getNodeDirectory(0).path().resolve("data/application"));
            Version configured = files.readHistory().requireConfigured();
            Supplier<Entry> entryReader = () -> assertDoesNotThrow(() -> RetainedVersions.readVersions(
                            files.readDeployment(), VersionHistory.EMPTY, files::findPart))
                    .entries()
                    .stream()
                    .filter(entry -> entry.version().equals(configured))
                    .findFirst()
                    .orElseThrow();
            cluster.waitForStatus(_ -> entryReader.get().closed());
            long firstBoundMs = entryReader.get().lastIdMs();
            cluster.stopNode(0);
            files.writeAnnouncedVersions(Set.of(configured));

            cluster.startAllNodes();

            cluster.waitForStatus(_ -> entryReader.get().lastIdMs() > firstBoundMs
                    && entryReader.get().closed());
            assertEquals(List.of(), files.readAnnouncedVersions());
        }
    }

    @Test
    void reopensNoConfiguredJarThatTheEarlierReleaseHadExpired() throws IOException {
        Version replaced = new Version(new Blob(List.of("d")), CONFIGURED.schema());
        Version bundled = new Version(null, CONFIGURED.schema());
        VersionHistory history = VersionHistory.EMPTY.mergeEntries(List.of(
                new VersionHistory.Entry(CONFIGURED, 900, 1000),
                new VersionHistory.Entry(replaced, 100, 200),
                new VersionHistory.Entry(bundled, 50, 150)));

        assertEquals(
                List.of(
                        new Entry(replaced, 200, false),
                        new Entry(CONFIGURED, Long.MAX_VALUE, false),
                        new Entry(bundled, Long.MAX_VALUE, false)),
                RetainedVersions.readVersions(Deployment.INITIAL, history, _ -> new byte[0])
                        .entries());
    }

    @Test
    void closesUnusedVersionsOnceAndExpiresThemAtFloor() {
        RetainedVersions open = RetainedVersions.EMPTY.openVersions(List.of(CONFIGURED, DEPLOYED, RUNNING));
        Entry running = new Entry(RUNNING, Long.MAX_VALUE, false);

        RetainedVersions closed = open.closeEntries(Set.of(RUNNING), 500, 100);
        assertEquals(
                List.of(new Entry(CONFIGURED, 500, true), new Entry(DEPLOYED, 500, true), running), closed.entries());
        assertEquals(closed, closed.closeEntries(Set.of(RUNNING), 400, 100));
        assertEquals(closed, closed.closeEntries(Set.of(RUNNING), 900, 500));

        RetainedVersions expired = closed.closeEntries(Set.of(RUNNING), 900, 501);
        assertEquals(List.of(running), expired.listUnexpiredEntries());
        assertEquals(500, expired.lastExpiredIdMs());
        assertEquals(
                List.of(CONFIGURED, DEPLOYED, RUNNING),
                expired.entries().stream().map(Entry::version).toList());
    }

    @Test
    void keepsLastExecutedIdOfClosedVersionInLaterExpiryChecks() {
        RetainedVersions closed = RetainedVersions.EMPTY
                .openVersions(List.of(DEPLOYED))
                .closeEntries(Set.of(), 500, 100)
                .recordLastExecutedId(440);

        RetainedVersions checked = closed.closeEntries(Set.of(), 900, 200).recordLastExecutedId(840);

        assertEquals(List.of(new Entry(DEPLOYED, 500, true, 440L)), checked.entries());
    }

    @Test
    void closesReplacedVersionByTimeOfShards() throws IOException {
        try (TestCluster cluster = startCluster(3)) {
            long earliestMs = System.currentTimeMillis();
            deployOtherJar(cluster);

            cluster.waitForStatus(_ ->
                    assertDoesNotThrow(() -> fetchEntries(cluster)).stream().anyMatch(Entry::closed));

            List<Entry> entries = fetchEntries(cluster);
            assertEquals(
                    List.of(true, false), entries.stream().map(Entry::closed).toList());
            long timeMs = entries.getFirst().lastIdMs() - 60_000;
            assertTrue(earliestMs <= timeMs && timeMs <= System.currentTimeMillis(), entries.toString());
        }
    }

    @Test
    void answersLookupOnlyFromRequiredVersionOn() throws IOException {
        try (TestCluster cluster = startCluster(1)) {
            assertEquals(ErrorCode.UNKNOWN_FUNCTION, lookUpAbsentResult(cluster, 0));
            assertTrue(lookUpAbsentResult(cluster, 1).isRetryable());

            deployOtherJar(cluster);

            assertEquals(ErrorCode.UNKNOWN_FUNCTION, lookUpAbsentResult(cluster, 1));
        }
    }

    @Test
    void archivesJarAndSchemaOfOneDeploymentDuringFirstDeploy() throws IOException {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of())) {
            cluster.startAllNodes();
            Path jarFile = CounterJar.BASE.buildJar(directory);
            ApplicationPeers nodes = new ApplicationPeers(cluster.file);
            Schema bundledSchema = ApplicationCode.loadFile(null).describeSchema();
            Blob jar = Blob.writeContent(Files.readAllBytes(jarFile), nodes::uploadPart);
            List<Schema> schemas = List.of(ApplicationCode.loadFile(jarFile).describeSchema());
            new Deployer(cluster.file, _ -> {}).installJar(jar, schemas, 0, RetainedVersions.EMPTY);

            // The backup read this deployment just before the shards switched.
            Contents contents = Contents.fetchContents(Deployment.INITIAL, nodes);

            assertNull(contents.jar());
            assertEquals(bundledSchema, contents.selectRunningSchema());
        }
    }

    private TestCluster startCluster(int nodeCount) throws IOException {
        Path jarFile = CounterJar.BASE.buildJar(directory);
        return new TestCluster(directory.resolve("cluster"), nodeCount, Transport.LOOPBACK, Map.of(), jarFile)
                .startAllNodes();
    }

    private void deployOtherJar(TestCluster cluster) throws IOException {
        Path jarFile = CounterJar.BASE.addFunction("other", "").buildJar(directory);
        new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(jarFile), false);
    }

    private static List<Entry> fetchEntries(TestCluster cluster) throws IOException {
        return RetainedVersions.readVersions(
                        Deployment.fetchSetting(cluster.admin),
                        VersionHistory.EMPTY,
                        new ApplicationPeers(cluster.file)::fetchPart)
                .entries();
    }

    private static ErrorCode lookUpAbsentResult(TestCluster cluster, long minCatalogVersion) {
        EncodedCall lookup = EncodedCall.createLookup(7, Priority.NORMAL, 7, new byte[0], minCatalogVersion);
        try (HotshardClient client =
                HotshardClient.connect(cluster.file, ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(10)))) {
            CompletionException failure = assertThrows(
                    CompletionException.class,
                    () -> client.forwardCall(lookup, RequestId.generate()).join());
            return ((HotshardException) failure.getCause()).getErrorCode();
        }
    }
}
